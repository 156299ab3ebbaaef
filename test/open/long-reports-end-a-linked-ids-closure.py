"""Two ids are agreed to be one bridge. A crew said "open" under one, and another later closed it under the other, so both are closed. A source of the lowest level
then saves 1.2 MB of long values on other attributes. Nobody has reopened the bridge, so both ids must stay hazards. CONTROL=1: the values are short."""
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    op, one, other, low, officer = Caller(n), Caller(n, "one"), Caller(n, "other"), Caller(n, "passer-by", 0), Caller(n, "officer", -2, role="officer")
    one.save([say("bridge/d", "open")])
    time.sleep(1)
    other.save([say("bridge/c", "closed")])
    officer.sure("/v1/same", {"say": "same", "pairs": [["bridge/c", "bridge/d"]]})
    need(within(10, lambda: op.fact("bridge/d").get("hazard")), "set-up: the link closed nothing")
    cursor = op.sure("/v1/changes", on="hazard,cleared", from_now="true")["cursor"]
    for i in range(20):
        low.save([say("bridge/c", os.urandom(10 if CONTROL else 30000).hex(), f"photo_{i}")])
    time.sleep(2)
    fact, alerts = op.fact("bridge/d"), op.sure("/v1/changes", on="hazard,cleared", cursor=cursor)["facts"]
    ended = [f["thing"] for f in alerts if f.get("before", {}).get("hazard") and not f.get("hazard")]
    need(fact.get("hazard"), f"bridge/d is {shows(fact)}, no hazard; the feed says that the hazard ended for {ended}")
print("both ids stayed closed")
