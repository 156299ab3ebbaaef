"""A web map asks a kind's layer for "status=closed,flooded", as it would ask any other list. A road is closed. It gets that road, a refusal, or a warning
that nothing passes the filter: an empty list does not pass for good news. CONTROL=1: it asks the layer `facts` for a misspelt value."""
import os, sys
from clients import *

with up(*SMALL) as c:
    n = c.networks[0]
    say(n.source("crew", OFFICER), {"thing": "road/7", "value": "closed", "location": point(10, 60)})
    queries = [("facts", {"value": "clsed"})] if CONTROL else [("road", q) for q in ({"status": "closed,flooded"}, {"status": "clsed"}, {"text": "raod"}, {"bbox": "59,9,61,11"})]
    faults = []
    for layer, query in queries:
        status, _, text = ask(n, f"/ogc/collections/{layer}/items", **query)
        if status == 200 and not (page := json.loads(text))["features"] and not page.get("warnings"):
            faults.append(f"the layer {layer} answers {query} with no feature and no warning, while road 7 is closed")
finish(faults, "each empty page has a warning")
