"""In a cut the partner revokes a faulty source whose closure of a road stood over an earlier all-clear, and reports nothing else. The link
returns, and the road turns from closed to open. That catch-up must be listed as a merge, with the end of the hazard among its changes.
CONTROL=1: the partner also makes one report, on another road."""
import os, sys
from morning import *

with lab() as c:
    n, t = c.networks
    officer, crew, faulty, other = Caller(n), Caller(n, "crew"), Caller(t, "faulty", 3), Caller(t, "other", 3)
    crew.save([say("road/1", "open")])
    crossed(n, t), c.advance(60), time.sleep(2)
    faulty.save([say("road/1", "closed")])
    crossed(t, n), merges_ended(n)
    need(officer.fact("road/1").get("hazard"), "set-up: the road is not closed")
    c.fault("cut"), time.sleep(3), c.advance(180), time.sleep(2)
    Caller(t).sure("/v1/revocations", {"name": "faulty"})
    CONTROL and other.save([say("road/2", "open")])
    healed = seconds(now(officer))
    c.fault("heal"), crossed(t, n), merges_ended(n)
    road = officer.fact("road/1")
    need(not road.get("hazard"), "set-up: the revocation has not ended the closure")
    listed = lambda: [changes(officer, m).get("road/1", {}).get("change") for m in merges(officer, t) if m["ended"] and seconds(m["ended"]) >= healed]
    need(within(10, lambda: {"cleared", "hazard-ended"} & set(listed())),
         f"after a cut of three hours the road went from closed to {shows(road)}, but {len(listed())} merges are listed since, and 'entente changes' gives: "
         + " ".join(next((line for line in command(c, "changes", t.name)[1].splitlines() if "road/1" in line), "no row").split()))
print("the merge is listed with its change")
