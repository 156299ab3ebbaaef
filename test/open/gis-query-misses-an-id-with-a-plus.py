"""A road's id has its chainage, "road/E6 km 12+300", and the road is closed. A GIS asks each layer for that thing through GDAL, which hands the
test to the store with its plus sign as it is. It gets the road, or an error. CONTROL=1: the id has a point in the place of the plus."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n, road, faults = c.networks[0], "road/E6 km 12" + ("." if CONTROL else "+") + "300", []
    say(n.source("crew", OFFICER), {"thing": road, "value": "closed", "location": point(10, 60)})
    for layer in "road", "facts", "things":
        done = subprocess.run([program("ogr2ogr"), "-f", "CSV", "/vsistdout/", "-oo", "USERPWD=gis:" + n.token, f"OAPIF:{n.urls[0]}/ogc", layer,
                               "-where", f"thing = '{road}'"], capture_output=True, text=True)
        if done.returncode == 0 and not done.stderr and road not in done.stdout:
            faults.append(f"the layer {layer} gives no feature and no error for thing = '{road}', which is closed")
finish(faults, "each layer gives the road")
