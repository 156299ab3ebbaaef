"""A bridge is known as bridge/1207. A crew reports it closed as Bridge/1207, and the store saves that under the known spelling. `entente why` finds it
under the crew's. So does `entente evidence`, or it names the other spelling. It does not say that nothing has been reported. CONTROL=1: one spelling."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n, typed = c.networks[0], "bridge/1207" if CONTROL else "Bridge/1207"
    crew = n.source("crew", OFFICER)
    must(crew, "report", "bridge/1207", "load_limit_t", "40")
    must(crew, "report", typed, "status", "closed")
    given("closed" in must(n, "why", typed).stdout, "why does not find it")
    done = command(n, "evidence", typed)
    need(done.returncode == 0 or "bridge/1207" in done.said, f"`report` and `why` take {typed}, which is closed, but `evidence` says: {done.said}")
print("the evidence is found")
