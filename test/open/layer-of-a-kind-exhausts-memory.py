"""One page of a kind's layer stays within the memory budget.

10,000 shelters have 60 figures each, which is within a layer's 64 columns. A GIS asks for one page with PAGE_SIZE=10000, as
docs/reference/exports.md does. The page may end early. The stores have --memory 256MiB, and none may pass that by over a quarter,
which is where a cgroup ends a store that has the default budget. With CONTROL=1 the page is of 100 things."""
import os, sys
from limits import *

with lab("--memory", "256MiB", "--networks", "a") as c:
    a = c.networks[0]
    source, reader = Conn(a.urls[0], token_of(a, "source")), Conn(a.urls[0], token_of(a, "reader"), 90)
    for first in range(0, 10000, 100):
        source.save([row(i * 60 + j, f"shelter/{i}", (i + j) % 50, f"figure_{j}") for i in range(first, first + 100) for j in range(60)])
    until("set-up: the stores at rest", lambda: reader("/v1/facts")[0] == 200, 60)
    with Peak(c, c.stores(a), 1500) as peak:
        status, body = reader("/ogc/collections/shelter/items", limit=100 if CONTROL else 10000)
    need(peak.most <= 320, f"one page of the shelters' layer ({status}, {len(body) >> 20} MiB) took a store to {peak.most} MiB, with a budget of 256")
    need(status == 200 and json.loads(body)["features"], f"the page: {status} {body[:200]}")
print(f"the page was given, and the peak was {peak.most} MiB")
