"""One store of three is upgraded from cfa23309. It must serve beside the other two, so that a network can upgrade a store at a time. CONTROL=1 only restarts it."""
from runbooks import *

with world() as w:
    n = w.running("norvale", binary=w.release("cfa23309"))
    n.report(n.enrol("crew"), ["road/1"], "closed")
    first = n.stores[0]
    first.stop(), first.start(None if CONTROL else NEW)
    need(within(25, lambda: first.fact("road/1")), f"the upgraded store answers {first.call('/v1/fact', thing='road/1', attribute='status')}")
print("it serves beside the others")
