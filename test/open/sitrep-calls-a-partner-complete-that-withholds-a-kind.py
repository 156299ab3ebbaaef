"""Tessaly shares its bridges only with Norvale, and closes one. Ostia prints its situation report. Every answer at Ostia must say that
bridges are withheld, so the page must not say only that the reports of Tessaly are complete and that there is no hazard.
CONTROL=1: there is no sharing rule, and the page has the closure."""
import os, sys
from morning import *

import re

with lab("--networks", "norvale,ostia,tessaly", "--stores", "1") as c:
    n, o, t = c.networks
    if not CONTROL:
        cli("share", "set", f"{c.folder}/networks/{t.name}", "--kind", "bridge", "--with", n.name)
        need(within(30, lambda: Caller(o).sure("/v1/status")["imports"][t.name].get("partial")), "set-up: Ostia has not heard of the rule")
    Caller(t, "lineworker", 3).save([say("bridge/1", "closed"), say("road/1", "open")])
    crossed(t, o), crossed(n, o), merges_ended(o)
    cli("sitrep", "--dir", c.folder, "--network", o.name, "-o", c.folder + "/report.html")
    text = " ".join(re.sub(r"<style>.*</style>|<[^>]*>", " ", open(c.folder + "/report.html").read(), flags=re.S).split())
    need("bridge" in text, "a closed bridge is withheld, but the report has no word of bridges, and says: "
         + "; ".join(re.findall(r"The link to tessaly.*?own time|Hazards: \d+", text)))
print("the report tells of the bridges")
