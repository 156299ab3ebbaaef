"""A request whose list is past its limit is refused within the store's memory budget.

Each request is under the 12 MiB that is allowed, and has millions of empty items. A crew's phone sends two to /v1/same, and an
officer one each to /v1/rulings/bulk and /v1/queue. The stores have --memory 256MiB, and none may pass that by over a quarter,
which is where a cgroup ends a store that has the default budget. With CONTROL=1 the lists have 20,000 items, and spaces fill the rest."""
import os, sys
from limits import *


def request(start, item):
    items = ",".join([item] * (20000 if CONTROL else 4_100_000))
    return (start + items + "]}").ljust(12_400_000).encode()


peaks = {}
for role, path, times, body in (("crew", "/v1/same", 2, request('{"say":"same","pairs":[', "[]")),
                                ("officer", "/v1/rulings/bulk", 1, request('{"rulings":[', "{}")),
                                ("officer", "/v1/queue", 1, request('{"action":"take","entries":[', "{}"))):
    with lab("--memory", "256MiB", "--networks", "a") as c:
        a = c.networks[0]
        token = token_of(a, role, level=0)
        with Peak(c, c.stores(a), 2000) as peak:
            answers = together(times, lambda _: Conn(a.urls[0], token, 60)(path, body))
        need(all(status != 200 for status, _ in answers), f"{path} took a list past its limit")
        peaks[f"{path} by a {role}"] = peak.most
need(max(peaks.values()) <= 320, f"with a budget of 256 MiB, refusing the requests took a store to these MiB: {peaks}")
print(f"refused, with peaks of {peaks}")
