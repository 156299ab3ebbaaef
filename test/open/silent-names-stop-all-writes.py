"""Hubs in two networks restart often, so the names of their boots and witnesses fill each store, though neither network passes its share.
The hubs then fall silent. Their names can all be freed, so within a minute a crew's closure must be saved, and reach the partner.
CONTROL=1: the hubs send as many reports, under few names."""
import os, sys
from pictures import *
from load import together

roads = {}
for i in range(40000):
    roads.setdefault(partition(f"road/{i}"), []).append(f"road/{i}")


def attempt(c):
    crews, end = [Caller(n, "crew") for n in c.networks], time.time() + 25
    for crew in crews:
        crew.save([row(1, "bridge/" + crew.network.name, "open")])
    hubs = [[Caller(n, f"hub-{i}") for i in range(100)] for n in c.networks]

    def report(side):
        refused = 0
        for boot in range(150 if CONTROL else 1000):
            things = roads[boot // 4]
            rows = [row(seq, things[seq % len(things)], witness=f"{seq % 3 if CONTROL else seq:0240}") for seq in range(1, 1000)]
            status, _ = hubs[side][boot % 100].ask("/v1/observations", {"boot": f"{boot:0240}", "observations": rows})
            refused = refused + 1 if status == 429 else 0
            if refused == 5 or time.time() > end:
                return
            time.sleep(0.3 * bool(refused))
    together(2, report)

    for crew in crews:
        close = lambda: crew.ask("/v1/observations", {"boot": "b1", "observations": [row(2, "bridge/" + crew.network.name, "closed")]})
        need(within(60, lambda: close()[0] == 200), f"a minute after the hubs fell silent, {crew.network.name} still refuses a crew's closure: {close()}")
    for crew, partner in zip(crews, reversed(c.networks)):
        need(within(30, lambda: Caller(partner).fact("bridge/" + crew.network.name)["value"] == "closed"), f"the closure does not reach {partner.name}")


for _ in range(7):  # a store escapes if its second sweep comes before it is short of memory
    with lab("--stores", "1", "--memory", "256MiB") as c:
        attempt(c)
print("the closures were saved, and crossed")
