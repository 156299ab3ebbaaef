"""A page gives report() a count as a BigInt, which the browser can store but cannot write as JSON. It then closes a bridge.
The first report is refused, at once or later, and the closure is saved. CONTROL=1: the count is a plain number."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n = c.networks[0]
    with Page(c, n).open() as page:
        page("useToken", n.urls, n.source("crew", OFFICER).token)
        page.orders.put('outbox.report({thing: "shelter/9", attribute: "free_beds", value: %s}).then(() => null)' % ("4" if CONTROL else "4n"))
        page.answer(30)
        page.report("bridge/1207", "closed")
        flushed = [page.attempt("flush") for _ in range(5)][-1]
        need(fact(n, "bridge/1207"), f"after 5 flushes the bridge is {described(fact(n, 'bridge/1207'))}; flush says: {flushed.get('error')}")
print("the closure was saved")
