"""A webhook is told of two closed bridges. Their ids are linked by mistake, the second reopens, and the link is undone.
The receiver must be told that the second is open. CONTROL=1: they are never linked."""
import os, sys
from recorded import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    officer, messages = Caller(n, "officer", -2, role="officer"), receiver(n, on="hazard")
    named = lambda how: {f["thing"] for m in messages for f in m[how]}
    say = lambda word: CONTROL or officer.sure("/v1/same", {"say": word, "pairs": [["bridge/1", "bridge/2"]]})
    officer.save([row(1, "bridge/1", "closed"), row(2, "bridge/2", "closed")])
    need(within(30, lambda: len(named("began")) == 2), "set-up: the webhook was not told of the closures")
    say("same"), time.sleep(6), officer.save([row(3, "bridge/2")]), say("undo")
    need(officer.fact("bridge/2").get("clear"), "set-up: the second bridge is not clear")
    need(within(20, lambda: any(f["thing"] == "bridge/2" and not f.get("hazard") for m in messages for f in m["ended"])), "bridge/2 is open and clear, and the webhook's last word is that it is closed")
print("the receiver was told")
