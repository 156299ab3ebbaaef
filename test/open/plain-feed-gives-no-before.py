"""An integrator keeps a copy of every fact by the change feed, with no filter. One bridge closes and another opens. The reference says that a fact
whose hazard began or ended since the cursor has "before", so both must. CONTROL=1: the feed is read with on=hazard,cleared."""
import os, sys
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, follower, only = Caller(n, "crew"), Follower(n), {"on": "hazard,cleared"} if CONTROL else {}
    for first, second in ("open", "closed"), ("closed", "open"):
        crew.save([say("bridge/1", first), say("bridge/2", second)])
        need(within(20, lambda: not follower.page(**only)), "set-up: the feed does not end")
    got = {thing: (f.get("before", {}).get("value"), f["value"]) for (thing, _), f in follower.facts.items()}
    need(got == {"bridge/1": ("open", "closed"), "bridge/2": ("closed", "open")}, f"one hazard began and one ended since the cursor, but (before, now) are {got}")
print("both facts say what they were before")
