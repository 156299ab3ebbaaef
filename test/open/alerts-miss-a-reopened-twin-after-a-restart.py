"""A follower of alerts is told that some roads have closed. Each has a twin, which is open. The roads reopen, and the follower's store restarts
before it asks again. It must be told that each hazard has ended. CONTROL=1: the store does not restart."""
import os, sys
from recorded import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, follower, store = Caller(n, "crew"), Follower(n), c.stores(n)[0]["name"]
    Caller(n, "other").save([row(i + 1, f"road/A{i}") for i in range(20)])

    def hazards():
        need(within(30, lambda: not follower.page(on="hazard,cleared")), "set-up: the feed does not end")
        return sorted(thing for (thing, _), f in follower.facts.items() if f.get("hazard"))
    crew.save([row(i + 1, f"road/a{i}", "closed") for i in range(20)])
    need(len(hazards()) == 20, "set-up: the follower was not told of the closures")
    crew.save([row(i + 21, f"road/a{i}") for i in range(20)])
    CONTROL or (c.fault("kill", store), c.fault("start", store))
    need(within(15, lambda: not hazards()), f"every road is open, but the follower was never told so of {len(hazards())} of 20")
print("the follower was told of every reopening")
