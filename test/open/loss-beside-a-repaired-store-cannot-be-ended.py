"""One of five stores dies, and self-repair copies its partitions to the others, so that it holds nothing. Later two stores lose their disks, and start
on empty ones. The network must raise data_lost, go on taking reports, and serve again after accept-loss.
CONTROL=1 leaves the fifth store running."""
import os, sys
from saving import *

with network(5, repair_after="5s") as n:
    one, two, three, four, five = n.stores
    crew = n.enrol("crew")
    one.conn(crew).save(rows(things("bridge", 300)))
    if not CONTROL:
        five.kill(), time.sleep(6)
        need(within(60, lambda: "256 whole" in n.cli("health", check=False).said and "is settled" in n.listing()), "set-up: store 5 was not repaired")
    two.wipe(), three.wipe()
    two.start(), three.start()
    need(within(30, lambda: "data_lost" in json.dumps(one.call("/v1/alarms")[1])), "data_lost is not raised")
    time.sleep(5)  # for the last lease to run out
    batch = rows(["bridge/1"], "closed", 1000)
    takes = within(30, lambda: confirmed(one, crew, batch))
    refusal = one.call("/v1/observations", {"boot": "b1", "observations": batch}, crew)
    ended = n.cli("accept-loss", check=False)
    need(takes and ended.returncode == 0, f"with every replica running, a report gets {'saved' if takes else refusal} after 30 s, and accept-loss exits {ended.returncode}: {ended.said[-200:]}")
    need(within(20, one.held), "default reads are refused after accept-loss")
print("the loss is declared, reports are taken, and accept-loss ends it")
