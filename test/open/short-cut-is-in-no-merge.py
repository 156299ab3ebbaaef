"""The link is silent for 3 s, several times, and a road is closed in each. Each catch-up after a cut of
more than a second or so must be listed as a merge (PAST-5). CONTROL=1: cuts that reset the connections."""
import sys
from sharing import *
with networks("--stores", "1") as (c, a, b):
    crew, missed = a.device("crew"), 0
    merges = lambda: {m["id"] for m in b.op.json("/v1/merges")["merges"]}
    caught_up(b, a), time.sleep(6)
    for i in range(3):
        before = merges()
        c.fault("cut") if CONTROL else c.fault("silence", a.name, b.name)
        crew.say(f"road/{i}", "closed"), time.sleep(3)
        need("value" not in b.read(f"road/{i}"), "set-up: the report crossed the cut")
        c.fault("heal"), caught_up(b, a), time.sleep(5)
        missed += merges() == before
    need(not missed, f"{missed} of 3 cuts that held up a closure for 3 s are in no merge")
print("each cut gave a merge")
