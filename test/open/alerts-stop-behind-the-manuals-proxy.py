"""The console's alerts go on behind the proxy of docs/deployment.md. Run it from the project's root.

Three networks take reports at every store, a tenth of them home-only. A console follows the change feed through the manual's
nginx, with the requests that its Alerts make. None may be refused, since it then gives up. With CONTROL=1 it calls the store itself."""
import os, sys
from limits import *
from libraries import manuals_nginx

with lab("--networks", "a,b,c") as c:
    a, over = c.networks[0], threading.Event()

    def report(source):
        for first in range(0, 1 << 30, 600):
            rows = [row(first + j, f"road/{random.randrange(5000)}", random.choice(["open", "closed"]), home_only=j % 10 == 0) for j in range(600)]
            source("/v1/observations", {"boot": "b1", "observations": rows})
            if over.wait(1):
                return
    for network in c.networks:
        for i, url in enumerate(network.urls):
            threading.Thread(target=report, args=[Conn(url, token_of(network, "source", f"source-{i}"))], daemon=True).start()
    with manuals_nginx(c, a.urls) as proxy:
        console, prefix = (Conn(a.urls[0], a.token), "") if CONTROL else (Conn(proxy.removesuffix("/entente"), a.token), "/entente")
        cursor, longest, end = "", 0, time.time() + 90
        while time.time() < end:
            status, body = console(prefix + "/v1/changes", on="hazard,cleared", cursor=cursor, from_now="true", wait=10, limit=1000)
            need(status in (200, 429) or status >= 500, f"the feed's own cursor of {len(cursor)} bytes got {status}: {' '.join(body.decode().split())[:70]}")
            news = json.loads(body) if status == 200 else {"cursor": cursor}
            cursor, longest = news["cursor"], max(longest, len(cursor))
            time.sleep(0.1 if news.get("more") else 1)
    over.set()
print(f"every call was taken; the longest cursor had {longest} bytes")
