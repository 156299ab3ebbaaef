"""Norvale signs a treaty that makes 20 cm of water a hazard, and the link is cut. Tessaly signs during the cut. The heal brings that
signature, and a road under 25 cm becomes a hazard at Norvale, in no queue. The changes of that merge must list it.
CONTROL=1: Tessaly does not sign, and reports 40 cm instead."""
import os, sys
from morning import *

with lab() as c:
    n, t = c.networks
    officer, partner, draft = Caller(n), Caller(t, "lineworker", 3), c.folder + "/next.toml"
    depth = lambda: officer.fact("road/1", "water_depth_cm")
    Caller(n, "crew").save([say("road/1", 25, "water_depth_cm")])
    open(draft, "w").write(cli("treaty", "draft", f"{c.folder}/networks/{n.name}").stdout.replace("hazard_at = 30", "hazard_at = 20", 1))
    cli("treaty", "sign", f"{c.folder}/networks/{n.name}", draft)
    crossed(n, t), merges_ended(n)
    c.fault("cut"), time.sleep(3), c.advance(60), time.sleep(2)
    CONTROL or cli("treaty", "sign", f"{c.folder}/networks/{t.name}", draft)
    partner.save([say("road/2", "open")] + [say("road/1", 40, "water_depth_cm")] * CONTROL)
    need(not depth().get("hazard"), "set-up: it is a hazard already")
    healed = seconds(now(officer))
    c.fault("heal"), crossed(t, n), merges_ended(n)
    need(depth().get("hazard"), "set-up: it has not become a hazard")
    listed = {thing: f["change"] for m in merges(officer, t) if seconds(m["ended"]) >= healed for thing, f in changes(officer, m).items()}
    need(listed.get("road/1") == "hazard-began", f"the heal made road/1 a hazard ({shows(depth())}), but the merge lists only {listed}")
print("the merge lists the new hazard")
