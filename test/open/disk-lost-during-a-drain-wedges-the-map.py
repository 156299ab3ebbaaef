"""The machine of one of four stores is dead, and the operator drains it. While store 3 is still copying, store 2 gets an empty disk.
Stores 1 and 3 end with everything, and serve. So store 2 must refill from them by itself, and the map must settle.
Needs strace, to slow store 3's disk, so that the copy lasts some seconds. CONTROL=1 empties the disk after the map has settled."""
import os, sys
from saving import *

with network(4) as n:
    one, two, three, four = n.stores
    crew = n.enrol("crew")
    for i in range(8):
        one.conn(crew).save(rows(things("bridge", 5000), first=1 + 5000 * i))
    time.sleep(6)
    four.kill(), time.sleep(3)
    files = [word for kind in ("pack", "wal") for i in range(1, 30) for word in ("-P", f"{three.dir}/{i:08}.{kind}")]
    slow = subprocess.Popen([entente.program("strace"), "-f", "-o", os.devnull, "-p", str(three.process.pid), *files, "-e", "trace=pwrite64",
                             "-e", "inject=pwrite64:delay_enter=8s"], stderr=subprocess.PIPE, text=True)
    try:
        need("attached" in (said := slow.stderr.readline()), f"set-up: strace says {said!r}")
        n.cli("node", "drain", n.folder, four.name)
        need(within(10, lambda: "Map 2 is moving" in n.listing()), "set-up: the map is not seen to move")
        time.sleep(1)
        need(within(5, lambda: one.ready() and two.ready()), "set-up: stores 1 and 2 are not ready under the new map")
        if not CONTROL:
            two.wipe(), two.start(), time.sleep(1)
            need("is settled" not in n.listing(), "set-up: the copy was too quick")
    finally:
        slow.kill(), slow.wait()
    if CONTROL:
        need(n.settled(2), "set-up: the map does not settle")
        two.wipe(), two.start()
    need(within(40, lambda: one.ready() and three.ready() and len(three.held() or []) == 40000), "set-up: stores 1 and 3 do not serve everything")
    need(within(45, lambda: two.ready() and "Map 2 is settled" in n.listing()),
         f"stores 1 and 3 have served all 40,000 reports for 45 s, and yet store 2 has not refilled; node list: {n.listing().splitlines()[-1]}")
print("store 2 has refilled, and the map has settled")
