"""A desk follows the hazards of its county. A road is closed next door, and the crew then reports that the closure reaches into the county.
The county now has a hazard that it had not, so the desk must be told. CONTROL=1: the first report has the whole length."""
import os, sys
from recorded import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, follower = Caller(n, "crew"), Follower(n)
    Caller(n).sure("/v1/areas", {"type": "Polygon", "coordinates": [[[1, 49], [4, 49], [4, 51], [1, 51], [1, 49]]]}, name="West")
    follower.page(area="West", on="hazard,cleared")
    for seq, west in enumerate([3.9 if CONTROL else 4.1, 3.9], 1):
        crew.save([row(seq, "road/1", "flooded", location={"type": "LineString", "coordinates": [[west, 50], [4.2, 50]]})])
        time.sleep(2)
        need(within(20, lambda: not follower.page(area="West", on="hazard,cleared")), "set-up: the feed does not end")
    need(Caller(n).sure("/v1/facts", area="West", hazard="true")["facts"], "set-up: the county's list lacks the road")
    need(follower.facts, "the county's list has a flooded road, of which a follower of the county's hazards was never told")
print("the follower was told")
