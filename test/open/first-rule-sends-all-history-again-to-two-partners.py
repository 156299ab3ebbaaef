"""Three networks are up to date. Norvale restricts a kind on which nobody has reported. "If your partners are up to date, there are next to none" of the copies that a first rule can cause,
so Norvale's 30,000 reports on roads must not be written, sent and charged to its account at Tessaly a second time.
CONTROL=1: there are two networks."""
import os, sys
from sharing import *

with networks("--networks", "norvale,tessaly" + ("" if CONTROL else ",vestria")) as (c, a, *others):
    crew, b = a.device("crew"), others[0]
    for batch in range(15):
        crew.send([{"thing": f"road/{batch}-{i}", "attribute": "status", "value": "open", "note": os.urandom(200).hex()} for i in range(2000)])
    for side in others:
        caught_up(side, a)
    time.sleep(40)  # so that norvale has heard what each holds

    def backed_up():
        run("backup", file := f"{c.folder}/backup-{time.time()}", "--dir", c.folder, "--network", b.name)
        return os.path.getsize(file) / 1e6

    before = backed_up()
    share(a, "substation", "nobody")
    time.sleep(40)
    caught_up(b, a)
    after = backed_up()
    need(after < 1.2 * before, f"tessaly held all of norvale's reports, in {before:.1f} MB; after the rule they crossed again, and it holds {after:.1f} MB")
print(f"{before:.1f} MB before the rule, and {after:.1f} after")
