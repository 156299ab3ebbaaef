"""Norvale's shelters have an attribute `power`. In a cut, one Tessaly crew reports `Power` on a shelter of its own. Afterwards a GIS asks Norvale's layer of
shelters for "power = 'down'". It gets every shelter whose power is down, as it did before, and as the API's filters give them. CONTROL=1: the crew writes `power`."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n, t = c.networks
    c.fault("cut")
    say(n.source("crew", OFFICER), *[{"thing": f"shelter/{i}", "attribute": "power", "value": "down", "location": point(10, 60)} for i in range(5)])
    say(t.source("crew", SUPERVISOR), {"thing": "shelter/T9", "attribute": "power" if CONTROL else "Power", "value": "safe", "location": point(11, 60)})

    def down():
        done = subprocess.run([program("ogr2ogr"), "-f", "CSV", "/vsistdout/", "-oo", "USERPWD=gis:" + n.token, f"OAPIF:{n.urls[0]}/ogc", "shelter",
                               "-where", "power = 'down'"], capture_output=True, text=True)
        given(done.returncode == 0, "ogr2ogr: " + done.stderr)
        return done.stdout.count("shelter/")
    given(down() == 5, "the query does not work before the merge")
    c.fault("heal")
    exchanged(c)
    time.sleep(2)
    columns = [name for name in n.call("/ogc/collections/shelter/items")["features"][0]["properties"] if name.lower().rstrip("_") == "power"]
    need(down() == 5, f"the query now finds {down()} of the 5 shelters whose power is down, with no error; the layer has the columns {columns}")
print("the query finds all five")
