"""A bridge has been closed for 20 minutes when an officer notes the network time. Asked what was known then, the network says closed.
Twenty minutes later a power cut restarts all its stores with wall clocks 40 minutes behind where they had been, and a crew then reports the bridge
open. An hour on, an inquiry asks the same question. It must get the same answer, or a refusal, or one that says that it is unsure, and never a
sure all-clear from a report that had not been made. CONTROL=1: the clocks stay right."""
import os, sys
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    officer, crew = Caller(n), Caller(n, "crew")
    crew.save([say("bridge/1", "open")]), time.sleep(3), c.advance(60), time.sleep(2)
    crew.save([say("bridge/1", "closed")]), time.sleep(3), c.advance(20), time.sleep(3)
    then = now(officer)
    c.advance(20), time.sleep(3)
    need(officer.fact("bridge/1", known_at=then).get("hazard"), "set-up: the closure is not known at that time")
    for store in c.stores(n):
        c.fault("kill", store["name"])
    CONTROL or c.fault("skew", n.name, "-40m")
    start_all(c, n)
    crew.save([say("bridge/1", "open")]), time.sleep(3), c.advance(60), time.sleep(3)
    status, fact = officer.ask("/v1/fact", thing="bridge/1", attribute="status", known_at=then)
    need(status in (200, 400, 409, 422), f"set-up: {status} {fact}")
    if status == 200 and not fact.get("hazard") and (fact.get("clear") or not fact["known"].get("unsure")):
        cli("evidence", "--dir", c.folder, "bridge/1", "--at", then, "-o", c.folder + "/bundle")
        checked = cli("verify", c.folder + "/bundle", "--root", open(f"{c.folder}/networks/{n.name}/root.pub").read().strip(), check=False).stdout.splitlines()
        need(False, f"what was known at {then} had been 'closed', and is now '{shows(fact)}', not marked unsure; its evidence says {checked[:1] + checked[-1:]}")
print("the past is as it was, or is not vouched for")
