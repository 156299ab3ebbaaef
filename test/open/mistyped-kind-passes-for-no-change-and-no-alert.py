"""A merge lifts the closure of a road and closes another. The officer asks for its changes with --kind roads, and an integrator has asked a
webhook and the feed for hazards of the kind roads. As a list of facts does, each must refuse or warn that no thing is of that kind, or else tell of
the roads: silence must not pass for good news. CONTROL=1: they type road."""
import os, sys
from morning import *

kind = "road" if CONTROL else "roads"
with lab() as c:
    n, t = c.networks
    officer, partner = Caller(n), Caller(t, "lineworker", 3)
    Caller(n, "crew").save([say("road/1", "flooded"), say("road/2", "open")])
    crossed(n, t), merges_ended(n)
    c.fault("cut"), time.sleep(3), c.advance(360), time.sleep(2)
    partner.save([say("road/1", "open"), say("road/2", "closed")])
    c.fault("heal"), crossed(t, n), merges_ended(n)
    need(CONTROL or officer.sure("/v1/facts", kind=kind).get("warnings"), "set-up: a list of facts does not warn")
    silent = []
    refused, said = command(c, "changes", "--kind", kind)
    refused or "road/1" in said or kind in said or silent.append(f"'entente changes' says {said.splitlines()[-1]!r}")
    status, page = officer.ask("/v1/changes", on="hazard", kind=kind)
    status == 400 or page["facts"] or page.get("warnings") or silent.append("the feed's first page is empty")
    messages = receiver(n, on="overdue")
    url = officer.sure("/v1/webhooks")["webhooks"][0]["url"]
    refused, said = command(c, "webhook", "add", "alerts", url, "--on", "hazard", "--kind", kind, "--every", "1s")
    refused or "no thing" in said or "warning" in said.lower() or within(10, lambda: any(m["on"] == "hazard" for m in messages)) or silent.append("the webhook is added and stays silent")
    need(not silent, f"with the kind {kind!r} and no warning, " + "; ".join(silent))
print("none of the three is silent")
