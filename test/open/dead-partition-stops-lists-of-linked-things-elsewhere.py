"""Two of seven stores die, so that some partitions lose their majority. A closed bridge has two linked ids, and all replicas of both are running. A partition
is served for as long as a majority of its replicas run (docs/concepts.md), so a list of just that bridge must be answered, as a read of its fact is.
CONTROL=1: the ids are not linked."""
import os, sys
from judging import *

import hashlib, itertools

with lab("--networks", "norvale", "--stores", "7") as c:
    a, stores = Side(c.networks[0]), c.stores(c.networks[0])
    replicas = a.op.sure("/v1/partitions")["replicas"]
    dead = set(next(r for r in replicas if 0 not in r)[:2])
    ours, theirs = itertools.islice((t for i in itertools.count() if dead.isdisjoint(replicas[hashlib.sha256((t := f"bridge/{i}").encode()).digest()[0]])), 2)
    a.crew.say(ours, "closed"), a.crew.say(theirs, "closed")
    CONTROL or a.officer.same("same", ours, theirs)
    a.op.facts()
    [c.fault("kill", stores[i]["name"]) for i in dead]
    time.sleep(6)
    fact = a.op.fact(ours)
    within(20, lambda: a.op.ask("/v1/facts", thing=ours)[0] == 200)
    status, page = a.op.ask("/v1/facts", thing=ours)
    need(status == 200, f"the bridge's fact reads {shows(fact)}, and for 20 s its list gets {status}: {page!s:.200}")
print("the list is answered")
