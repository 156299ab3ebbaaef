"""Two of five stores are down, so some partitions have no majority. A phone reports on a road in one of those, and then closes two roads whose
partitions work, calling flush() after each report. Both closures are saved, as with the Go client and the agent.
CONTROL=1: the first road's partition works too."""
import os, sys
from clients import *

with up("--stores", "5", "--gateways", "1") as c:
    n = c.networks[0]
    probe, roads = n.source("probe"), [f"road/{i}" for i in range(40)]
    with Page(c, n).open() as page:
        page("useToken", n.urls, n.source("crew", OFFICER).token)
        for store in c.stores(n)[3:]:
            c.fault("kill", store["name"])
        time.sleep(8)
        rows = [{"seq": i + 1, "thing": road, "attribute": "name", "value": "x"} for i, road in enumerate(roads)]
        results = json.loads(ask(n, "/v1/observations", {"boot": "b", "observations": rows}, probe.token)[2])["results"]
        live, dead = ([road for road, r in zip(roads, results) if ("id" in r) == works] for works in (True, False))
        given(dead and len(live) > 2, f"{len(dead)} of 40 roads have no majority")
        for road in (live[2] if CONTROL else dead[0]), live[0], live[1]:
            last = page.report(road, "closed")
            flushed = page.attempt("flush")
        tries, end = 1, time.time() + 40
        while page.state(last) == "waiting" and time.time() < end:
            time.sleep(1)
            flushed, tries = page.attempt("flush"), tries + 1
        need(page.state(last) == "saved",
             f"after {tries} flushes in 40 s the closure of {live[1]}, whose partition works, is {described(fact(n, live[1]))}; flush says: {flushed.get('error', '')[:150]}")
print("the closures were saved")
