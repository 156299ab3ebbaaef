"""A console's tab follows the hazards of Kent, with the very call that alerts/follow.ts makes. Far away, 300 bridges have long been closed, and have never been in Kent.
They have second ids. The followed store dies, and five roads close in Kent. The follower may not be sent the far bridges.
CONTROL=1: no store is killed. ALL=1, which is mended: the bridges have one id each, and all stores restart."""
import os, sys
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    op, crew, officer, ALL = Caller(n), Caller(n, "crew"), Caller(n, "officer", -2, role="officer"), bool(os.environ.get("ALL"))
    op.sure("/v1/areas", counties(Kent=(10, 10, 11, 11)))
    crew.save([say(f"bridge/{i}", "closed", at=[30, 30]) for i in range(300)])
    ALL or officer.sure("/v1/same", {"say": "same", "pairs": [[f"bridge/{i}", f"bridge/t{i}"] for i in range(300)]})
    time.sleep(int(os.environ.get("QUIET", 20)))
    cursor = {}

    def poll(at=0):
        facts, more = [], True
        while more:
            page = op.sure("/v1/changes", at=at, area="Kent", on="hazard,cleared", from_now="true", limit=1000, **cursor)
            cursor["cursor"], more, facts = page["cursor"], page["more"], facts + page["facts"]
        return facts

    need(not poll() + poll(), "set-up: alerts with no change")
    for s in [] if CONTROL else c.stores(n)[:3 if ALL else 1]:
        c.fault("kill", s["name"])
    ALL and not CONTROL and start_all(c, n)
    crew.save([say(f"road/{i}", "closed", at=[10.5, 10.5]) for i in range(5)] + [say(f"depot/{i}", "open", at=[30, 30]) for i in range(1000)], 1)
    alerts = poll(1)
    far, listed = [f for f in alerts if f["thing"].startswith("bridge/") and f.get("hazard")], sum(f["thing"].startswith("road/") for f in alerts[-200:])
    need(not far, f"Kent's follower got {len(far)} alerts of old hazards that were never in Kent ({sum('before' in f for f in far)} with `before`); the last 200, which a console lists, have {listed} of Kent's 5 closures")
    need(listed == 5, "set-up: Kent's closures did not come")
print("only Kent's closures came")
