"""A page that uses the JavaScript client is behind a proxy with nginx's default limit of 1 MiB a request. With no coverage it reports 40 roads, each
with a line of 33 KB, and then closes a bridge. Each report fits through the proxy, so all are saved once flush() is called. CONTROL=1: the proxy has no limit."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n = c.networks[0]
    refused = []
    page = Page(c, n)
    own_files = page.take

    def site(request, body):
        if not request.path.startswith("/v1/"):
            return own_files(request, body)
        if len(body) > 1 << 20 and not CONTROL:
            refused.append(len(body))
            return 413, {"Content-Type": "text/html"}, b"<h1>413 Request Entity Too Large</h1>"
        return forward(n.urls[0], request, body)
    page.url = serve(site)
    with page.open():
        page("useToken", [page.url], n.source("crew", OFFICER).token)
        for i in range(40):
            page.report(f"road/{i}", "open", location=outline(1500))
        last = page.report("bridge/1207", "closed")
        for _ in range(10):
            flushed = page.attempt("flush")
            time.sleep(1 if "error" in flushed else 0)
        waiting = sum(r["state"] != "saved" for r in page("reports"))
        need(not waiting, f"after 10 flushes {waiting} of 41 reports are not saved, and the bridge is {described(fact(n, 'bridge/1207'))}; "
                          f"the same {max(refused, default=0)} bytes were refused {len(refused)} times, and flush says: {flushed.get('error')}")
print("all were saved")
