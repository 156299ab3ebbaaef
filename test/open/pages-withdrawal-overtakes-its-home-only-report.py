"""With no coverage a page makes a home-only report on a refuge, 49 other reports, and a withdrawal of the first. When it flushes, the refuge's partition has
no majority, and gets one back before the page's second batch has come. A withdrawal of nothing but home-only claims stays at home, so the partner never
learns the refuge's name. CONTROL=1: the partition has its majority throughout."""
import os, sys
from clients import *

import hashlib
with up("--stores", "5", "--gateways", "1") as c:
    n, t = c.networks
    replicas, down, batches = n.call("/v1/partitions")["replicas"], [] if CONTROL else c.stores(n)[3:], []
    dies = lambda thing: {3, 4} <= set(replicas[hashlib.sha256(thing.encode()).digest()[0]])
    refuge = next(thing for i in range(999) if dies(thing := f"shelter/refuge-{i}-elm-street"))
    roads = [thing for i in range(999) if not dies(thing := f"road/{i}")][:49]
    page = Page(c, n)
    own_files = page.take

    def site(request, body):
        if not request.path.startswith("/v1/"):
            return own_files(request, body)
        if request.path == "/v1/observations":
            batches.append(body)
            if len(batches) == 2:  # it is slow on its way
                for store in down:
                    c.fault("start", store["name"])
                within(30, lambda: ask(n, "/v1/fact", thing=refuge, attribute="status")[0] in (200, 404))
        return forward(n.urls[0], request, body)
    page.url = serve(site)
    with page.open():
        page("useToken", [page.url], n.source("crew", OFFICER).token)
        page.report(refuge, "open", home_only=True)
        for road in roads:
            page.report(road, "closed")
        page("report", {"thing": refuge, "attribute": "status", "withdrawn": True, "note": "moved to the back house"})
        for store in down:
            c.fault("kill", store["name"])
        time.sleep(len(down) * 4)
        ready("the outbox drains", lambda: "error" not in page.attempt("flush"), 90)
    exchanged(c)
    abroad = [(o["thing"], o.get("note")) for o in t.held() if o["thing"] == refuge]
    need(not abroad, f"the partner holds {abroad}")
print("the refuge stayed at home")
