"""A page that uses the JavaScript client has a steady link of 20 kbit/s. It closes a bridge, and reports ten roads, each with a line of 22 KB, before it
can flush. All of it crosses that link in 90 s, and the closure alone in under one. The closure is saved within 150 s. CONTROL=1: the link is fast."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n = c.networks[0]
    link = Link(int(n.urls[0].rsplit(":", 1)[1]), None if CONTROL else 2500)
    link.server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)  # so that the relay holds little that it has not carried
    with Page(c, n).open() as page:
        page("useToken", [f"http://127.0.0.1:{link.port}"], n.source("crew", OFFICER).token)
        first = page.report("bridge/1207", "closed")
        for i in range(10):
            page.report(f"road/{i}", "open", location=outline(1000))
        began, tries = time.time(), 0
        while page.state(first) == "waiting" and time.time() < began + 150:
            flushed, tries = page.attempt("flush", seconds=160), tries + 1
        need(page.state(first) == "saved", f"after {tries} flushes in {time.time() - began:.0f} s all {sum(r['state'] == 'waiting' for r in page('reports'))} reports wait, "
                                           f"and the bridge is {described(fact(n, 'bridge/1207'))}; flush says: {flushed.get('error')}")
print("the closure was saved")
