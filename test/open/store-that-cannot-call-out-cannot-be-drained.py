"""The first of four stores answers calls but can make none, as after a bad egress rule or a dead resolver. The operator drains it. CONTROL=1: it is dead instead."""
import os, sys
os.environ.get("INSIDE") or os.execvpe("unshare", ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec "$0"', sys.argv[0]], {**os.environ, "INSIDE": "1"})
from saving import *
with network(4, start=False) as n:
    [marked(s) for s in n.stores]; [s.await_ready(60) for s in n.stores]
    bad = n.stores[0]; crew = n.enrol("crew")
    need(len(confirmed(n.stores[1], crew, rows(things("road", 300)))) == 300, "set-up: not saved")
    bad.kill() if CONTROL else cut([(bad, s) for s in n.stores if s is not bad]); time.sleep(8)
    saved = len(confirmed(n.stores[1], crew, rows(things("road", 2000), first=1000)))
    done = n.cli("node", "drain", n.folder, bad.name, "--url", n.stores[1].url, check=False); said = done.said
    need(done.returncode == 0, f"{saved} of 2000 writes were saved, yet: {said}")
    need(n.settled(2, 90), f"90 s after the drain ({said[:150]}): {' '.join(n.listing().split())[-500:]} | health: {n.cli('health', check=False).said[:600]}")
    print("the drain settled")
