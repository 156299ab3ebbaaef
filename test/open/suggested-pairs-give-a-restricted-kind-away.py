"""Tessaly shares substations with nobody. It runs `entente same suggest`, whose file is made to be handed to the partner, since both networks load it.
A restricted kind is treated as home-only, so the file does not give a substation's id, its name, or its distance from a thing of Norvale's.
CONTROL=1: the reports are home-only, and there is no rule."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n, t = c.networks
    if not CONTROL:
        subprocess.run([BIN, "share", "set", f"{c.folder}/networks/{t.name}", "--kind", "substation", "--with", "nobody"], check=True, capture_output=True)
    secret = {"thing": "substation/TG-9", "location": point(10, 60), "home_only": CONTROL}
    say(t.source("crew", SUPERVISOR), {**secret, "value": "safe"}, {**secret, "attribute": "name", "value": "Barracks feed"})
    say(n.source("crew", OFFICER), {"thing": "substation/nv-1", "value": "safe", "location": point(10, 60.0001)})
    exchanged(c)
    given(not fact(n, "substation/TG-9"), "the substation has crossed")
    pairs = must(t, "same", "suggest").stdout
    need("TG-9" not in pairs and "Barracks" not in pairs, f"the file for the partner has the row {pairs.splitlines()[-1]!r}, with no mark or warning")
print("the file names no restricted thing")
