"""Norvale has Harbour Bridge, which is closed, and Old Harbour Bridge, which is open. Tessaly calls the first Dock Road Crossing, and the
two link their ids, as in the tutorial. A search at Norvale for the name in its own register must still find the closed bridge, and not only the
open one. CONTROL=1: both registers give the same name."""
import os, sys
from morning import *

with lab() as c:
    n, t = c.networks
    Caller(n, "register").save([say("bridge/nv-1", "Harbour Bridge", "name", [10.5, 10.5]), say("bridge/nv-2", "Old Harbour Bridge", "name", [10.6, 10.5])])
    Caller(t, "register", 3).save([say("bridge/tg-7", "Harbour Bridge" if CONTROL else "Dock Road Crossing", "name", [10.5, 10.5])])
    Caller(n, "crew").save([say("bridge/nv-1", "closed"), say("bridge/nv-2", "open")])
    crossed(t, n), crossed(n, t)
    for network, other in (n, t), (t, n):
        cli("same", "add", "--dir", c.folder, "--network", network.name, "bridge/nv-1", "bridge/tg-7")
        crossed(network, other)
    need(Caller(n).fact("bridge/tg-7").get("hazard"), "set-up: the ids are not linked")
    page = json.loads(cli("search", "--dir", c.folder, "--json", "harbour", "bridge").stdout)
    places = [p["thing"] for p in Caller(n).sure("/v1/places", text="harbour bridge")["places"]]
    need(any(f.get("hazard") for f in page["facts"]) and {"bridge/nv-1", "bridge/tg-7"} & set(places),
         f"a search for the closed Harbour Bridge gives only {[(f['name'], shows(f)) for f in page['facts']]}, with warnings {page.get('warnings', [])}; a phone is offered {places}")
print("the closed bridge is found by its own network's name")
