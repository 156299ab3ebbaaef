"""A system follows one area, and is sent two open roads: one with no place yet, and one just inside the boundary. A crew closes both, and its phone
gives a position just outside. The follower must be told, or never have held them: it may not go on showing either as clear.
CONTROL=1: the phone is inside the area."""
import os, sys
from recorded import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, follower, at = Caller(n, "crew"), Follower(n), lambda lon: {"type": "Point", "coordinates": [lon, 50]}
    Caller(n).sure("/v1/areas", {"type": "Polygon", "coordinates": [[[1, 49], [4, 49], [4, 51], [1, 51], [1, 49]]]}, name="West")
    for rows in [row(1, "road/unplaced"), row(2, "road/boundary", location=at(3.999))], [row(3 + i, road, "closed", location=at(3.998 if CONTROL else 4.001)) for i, road in enumerate(["road/unplaced", "road/boundary"])]:
        crew.save(rows)
        need(within(20, lambda: not follower.page(area="West")), "set-up: the feed does not end")
        time.sleep(2)
    follower.page(area="West")
    need(all(Caller(n).fact(r["thing"]).get("hazard") for r in rows), "set-up: the roads are not closed")
    kept = sorted(thing for (thing, _), f in follower.facts.items() if f.get("clear"))
    need(not kept, f"the feed says that it has no more, and its follower still shows as open and clear the closed {' and '.join(kept)}")
print("the follower shows no closed road as clear")
