"""Of five stores, two die one after the other, and self-repair copies their partitions to the other three, until health says that all 256 are whole.
Then one more store stops. Each partition still has two of its three replicas, so reports must be saved and read.
CONTROL=1 has the operator drain the two dead stores first, which moves no data."""
import os, sys
from saving import *

with network(5, repair_after="5s") as n:
    one, two, three, four, five = n.stores
    crew = n.enrol("crew")
    one.conn(crew).save(rows(things("bridge", 300)))
    whole = lambda: "256 whole" in n.cli("health", check=False).said and "is settled" in n.listing()
    for s in five, four:
        s.kill(), time.sleep(6)
        need(within(60, whole), f"set-up: {s.name} was not repaired: {n.cli('health', check=False).said}")
    if CONTROL:
        n.cli("node", "drain", n.folder, four.name, five.name)
        need(n.settled(2), "set-up: the drain did not settle")
    three.kill()
    batch = {"boot": "b1", "observations": rows(["bridge/1"], "closed", 1000)}
    if not within(40, lambda: confirmed(one, crew, batch["observations"])):
        need(False, f"with two of each partition's three replicas up, no report is saved for 40 s: {one.call('/v1/observations', batch, crew)}")
    need(within(20, lambda: (two.held() or [])[300:]), "a default read lacks the report, or is refused")
print("a report is saved and read with two of three replicas up")
