"""A tile has 2,100 open roads, and so is drawn as cells. One more open road lies far from the rest, in a cell of its own. A closure under another spelling then queues it,
and totals count it as contested. Its cell must now differ from that of a clear road. CONTROL=1: the tile has 100 roads, and lists each."""
import os, sys
from judging import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    op, crew, point = Caller(n), Person(n, "crew", -3), lambda *at: {"type": "Point", "coordinates": at}
    crew.save([row(i, f"road/{i}", location=point(10 + i / 1e4, 50)) for i in range(100, 200 if CONTROL else 2200)])
    crew.say("road/far", "open", location=point(100, 20))
    tile = lambda: {k: v for k, v in op.sure("/v1/tile", z=0, x=0, y=0).items() if k in ("things", "cells")}
    before = tile()
    Caller(n, "other", -3).save([row(1, "road/FAR", "closed")], exact_names=True)
    fact = op.fact("road/far")
    need(fact.get("rank") and not fact.get("clear"), f"set-up: the road is {shows(fact)}")
    need(tile() != before, f"the road is {shows(fact)}, and its cell is just as when it was clear: {before['cells'] and max(before['cells'], key=lambda x: str(x['position']))}; "
         f"totals: { {k: v for k, v in op.sure('/v1/totals').items() if k not in ('imports', 'policy_version')}!s:.200}")
print("the tile shows the change")
