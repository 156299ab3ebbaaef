"""A webhook tells of hazards in Kent and Sussex. The operator loads the new edition of the counties with --replace, in which Sussex has
become East Sussex. Then a bridge in Kent is closed. The alert must come, unless the load was refused or said that a webhook needs the area.
CONTROL=1: the new edition keeps the name."""
import os, sys
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, kent, sussex = Caller(n, "crew"), (10, 10, 11, 11), (11.5, 10, 12, 11)
    Caller(n).sure("/v1/areas", counties(Kent=kent, Sussex=sussex))
    messages = receiver(n, on="hazard", area="Kent,Sussex")
    told = lambda thing: any(f["thing"] == thing for m in messages for f in m["began"])
    crew.save([say("bridge/1", "closed", at=[10.5, 10.5])])
    need(within(20, lambda: told("bridge/1")), "set-up: the webhook does not work")
    json.dump(counties(**{"Kent": kent, "Sussex" if CONTROL else "East Sussex": sussex}), open(c.folder + "/counties.geojson", "w"))
    refused, said = command(c, "area", "load", "--replace", c.folder + "/counties.geojson")
    crew.save([say("bridge/2", "closed", at=[10.5, 10.5])])
    if not within(40, lambda: told("bridge/2")) and "webhook" not in said.lower():
        need(False, f"the load exited {refused} with no word of the webhook, and 40 s after a closure in Kent no alert has come; "
                    f"health is {Caller(n).sure('/v1/health')['status']}, with {len(Caller(n).sure('/v1/alarms')['alarms'])} alarms")
print("the closure in Kent was told, or the operator was warned")
