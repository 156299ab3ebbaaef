"""After a real cut, the link stays healthy and the partner reports steadily. One of the receiver's three stores pauses for three seconds.
No link held anything up, so no merge may be listed, and `entente changes` must still show the cut's closure. CONTROL=1: no pause."""
import threading
from morning import *

with lab("--gateways", "2") as c:
    a, b = c.networks
    op, crew = Caller(b), Caller(a, "crew")
    crossed(a, b)
    c.fault("cut")
    crew.save([say("bridge/of-the-cut", "closed")])
    time.sleep(3)
    c.fault("heal")
    crossed(a, b)
    merges_ended(a, b)
    shown = lambda: "bridge/of-the-cut" in command(c, "changes", "--network", b.name, a.name)[1]
    need(shown(), "set-up: the cut's merge lacks its closure")
    before = len(merges(op, a))
    for paused in c.stores(b)[1:]:
        CONTROL or c.fault("pause", paused["name"])
        for i in range(10):
            crew.save([say(f"road/{paused['name']}-{i}-{k}", "open") for k in range(5)])
            time.sleep(0.3)
        CONTROL or c.fault("resume", paused["name"])
        time.sleep(5)
    merges_ended(a, b)
    more = len(merges(op, a)) - before
    need(not more, f"a healthy link gave {more} merges; `entente changes` {'still shows' if shown() else 'no longer shows'} the real merge's closure")
print("no merge was listed")
