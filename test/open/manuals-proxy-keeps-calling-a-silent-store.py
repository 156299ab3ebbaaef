"""Behind the nginx configuration of docs/deployment.md, one store of three goes silent, as a paused or unplugged machine does.
A reader asks every two seconds, and waits 15 s for each answer, as the console does.

A minute later the proxy has failed over, and every read is answered. With CONTROL=1 the store is killed, so that its port refuses.
Run it from the project's root: it takes the configuration from the manual."""
from concurrent.futures import ThreadPoolExecutor
import os, sys
from libraries import *

with up("--networks", "norvale") as c, ThreadPoolExecutor(20) as pool:
    home = c.networks[0]
    must(home.source("crew-1"), "report", "bridge/mill", "status", "closed")
    read = lambda url: ask(url, home.token, "/v1/fact", seconds=15, thing="bridge/mill", attribute="status")[0]
    with manuals_nginx(c, home.urls) as proxy:
        c.fault("kill" if CONTROL else "pause", c.stores(home)[0]["name"])
        reads = []
        for _ in range(43):
            reads.append(pool.submit(read, proxy))
            time.sleep(2)
        last = [r.result() for r in reads][-10:]
        given(read(home.urls[1]) == 200, "the other store gives no answer")
need(set(last) == {200}, f"over a minute after one store went silent, {10 - last.count(200)} of 10 reads through the manual's proxy still got no answer in 15 s")
print("the proxy failed over")
