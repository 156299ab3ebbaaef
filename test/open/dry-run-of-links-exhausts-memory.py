"""The dry run of a file of links stays within the memory budget (internal/model/sameas/README.md, Linking).

20,000 bridges have 25 figures each. An officer runs 'entente same load --dry-run' on 10,000 pairs of them, as the manual
says to. The stores have --memory 256MiB, and none may pass that by over a quarter, which is where a cgroup ends a store that
has the default budget. With CONTROL=1 the file has 100 pairs."""
import os, sys
from limits import *

with lab("--memory", "256MiB", "--networks", "a") as c:
    a = c.networks[0]
    token = token_of(a, "officer")
    officer = Conn(a.urls[0], token)
    for first in range(0, 10000, 100):
        officer.save([row((2 * i + k) * 25 + j, f"bridge/{'ab'[k]}{i}", j, f"figure_{j}") for i in range(first, first + 100) for k in (0, 1) for j in range(25)])
    until("set-up: the stores at rest", lambda: officer("/v1/facts")[0] == 200, 60)
    with open(c.folder + "/pairs.csv", "w") as pairs:
        pairs.write("thing,same_as\n" + "".join(f"bridge/a{i},bridge/b{i}\n" for i in range(100 if CONTROL else 10000)))
    with Peak(c, c.stores(a), 1500) as peak:
        done = subprocess.run([entente.BIN, "same", "load", "--url", a.urls[0], "--token", token, "--dry-run", pairs.name], capture_output=True, text=True, timeout=150)
    need(peak.most <= 320, f"the dry run took a store to {peak.most} MiB, with a budget of 256")
    need(done.returncode == 0, "the dry run failed: " + done.stderr[-200:])
print(f"the peak was {peak.most} MiB")
