"""Reads of what was known stay within the memory budget.

A gauge has reported once a second for a week. One reader draws its graph, by asking what was known of it at 24 times, all at once.
Each may be answered, or told to retry. The stores have --memory 256MiB, and none may pass that by over a quarter, which is where
a cgroup ends a store that has the default budget. With CONTROL=1 the reads are of the present."""
import os, sys
from limits import *

with lab("--memory", "256MiB", "--networks", "a") as c:
    a = c.networks[0]
    gauge, token = Conn(a.urls[0], token_of(a, "source")), token_of(a, "reader")
    for first in range(0, 600000, 5000):
        gauge.save([row(i, "gauge/1", i % 20, "water_depth_cm") for i in range(first, first + 5000)])
    time.sleep(4)
    now = time.time()
    read = lambda i: Conn(a.urls[0], token, 90)("/v1/thing", thing="gauge/1", **({} if CONTROL else {"known_at": iso(now - 1 - i / 10)}))
    with Peak(c, c.stores(a), 1500) as peak:
        statuses = [status for status, _ in together(24, read)]
    need(peak.most <= 320, f"24 reads of one gauge's past took a store to {peak.most} MiB, with a budget of 256")
    need(200 in statuses and set(statuses) <= {200, 429, 503}, f"the reads gave {statuses}")
print(f"the peak was {peak.most} MiB")
