"""A thin link is never cut. Every ten seconds a crew sends half a megabyte, beside small reports. No merge may be listed. CONTROL=1: only small reports."""
from morning import *

with lab("--link", "thin", "--gateways", "1") as c:
    a, b = c.networks
    op, crew = Caller(b), Caller(a, "crew")
    crossed(a, b)
    time.sleep(5)
    merges_ended(a, b)
    before = len(merges(op, a))
    for k in range(40):
        crew.save([say(f"road/{k}", "closed")] + [say(f"site/{k}-{i}", os.urandom(25000).hex(), "photo") for i in range(0 if CONTROL or k % 10 else 20)])
        time.sleep(1)
    time.sleep(5)
    more = len(merges(op, a)) - before
    need(not more, f"a link that was only busy gave {more} merges")
print("no merge was listed")
