"""Behind the nginx configuration of docs/deployment.md, a network loses its majority. A reader asks by default, gets a 503, and asks with stale=true.

Each stale read gets what the running store has, as it does with no proxy. With CONTROL=1 nobody makes a default read.
Run it from the project's root: it takes the configuration from the manual."""
import os, sys
from libraries import *

with up("--networks", "norvale") as c:
    home = c.networks[0]
    must(home.source("crew-1"), "report", "bridge/mill", "status", "closed")
    read = lambda url, **more: ask(url, home.token, "/v1/fact", thing="bridge/mill", attribute="status", **more)[0]
    until("set-up: the report at the first store", lambda: read(home.urls[0], stale="true") == 200)
    with manuals_nginx(c, home.urls) as proxy:
        for store in c.stores(home)[1:]:
            c.fault("kill", store["name"])
        until("set-up: a 503", lambda: read(home.urls[0]) == 503, 60)
        stale = []
        for _ in range(3):
            if not CONTROL:
                print("a default read:", read(proxy), file=sys.stderr)
            for _ in range(5):
                stale.append(read(proxy, stale="true"))
                time.sleep(1)
        given(read(home.urls[0], stale="true") == 200, "the store itself gives no stale read")
need(set(stale) == {200}, f"the store gives stale reads, but through the manual's proxy {len(stale) - stale.count(200)} of {len(stale)} got {max(stale)}")
print("every stale read came through the proxy")
