"""A follower of alerts has been told that some bridges are closed. Half of them reopen. A byte then goes bad in one store's picture files, and
the follower's next call is the first to read them. The store rebuilds them, as it should, and must still say that those hazards ended.
A 410 for the cursor is fine. CONTROL=1: no file is damaged."""
import os, sys
from pictures import *

PARTS = range(16)

with lab("--networks", "norvale") as c:
    n, = c.networks
    op, crew = Caller(n), Caller(n, "crew")
    bridges = [t for p in PARTS for t in things_in(p, "bridge", 2)]
    cursor, standing = {}, set()

    def follow():
        status, page = op.ask("/v1/changes", on="hazard,cleared", **cursor)
        if status == 410:
            cursor.clear(), standing.clear()
        elif status == 200:
            cursor["cursor"] = page["cursor"]
            for f in page["facts"]:
                (standing.add if f.get("hazard") else standing.discard)(f["thing"])
            return not page["more"]

    crew.save([row(seq, t, "closed") for seq, t in enumerate(bridges, 1)])
    fill(c, n, PARTS)
    need(within(30, follow) and standing == set(bridges), "set-up: the follower was not told of the closures")
    crew.save([row(seq, t, "open") for seq, t in enumerate(bridges[::2], 100)])
    await_files(c, n, PARTS)

    CONTROL or spoil_runs(c.stores(n)[0], PARTS)
    for _ in range(3):
        need(within(30, follow), "set-up: the feed does not come to its end")
        time.sleep(2)
    hazards = {f["thing"] for f in op.sure("/v1/facts", hazard="true")["facts"]}
    need(hazards == set(bridges[1::2]), "set-up: the list of hazards is wrong")
    need(standing == hazards, f"{len(bridges[::2])} bridges reopened, but the alerts never ended the hazard of {len(standing - hazards)}")
print("the alerts ended every hazard that had ended")
