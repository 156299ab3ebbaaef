"""bridge/7 is open, and its twin Bridge/7 is closed, so both networks queue the first. The crew that closed the twin then reports it open, home-only. At home bridge/7 is now clear, and only
because of that report: the partner still queues it. So the answer must be marked home_only, and a shareable export must not call the bridge clear.
CONTROL=1: the crew's second report is shareable."""
import os, sys
from sharing import *

with networks() as (c, a, b):
    one, other = a.device("crew-1"), a.device("crew-2")
    say = lambda crew, seq, thing, value, **more: crew.conn.save([row(seq, thing, value, **more)], exact_names=True, time_token=crew.conn.json("/v1/time")["token"])
    say(one, 1, "bridge/7", "open"), say(other, 1, "Bridge/7", "closed")
    need("twin" in a.read("bridge/7").get("reasons", []), "set-up: the twin does not queue the bridge")
    time.sleep(3)
    say(other, 2, "Bridge/7", "open", home_only=not CONTROL)
    caught_up(b, a)
    here, there = a.read("bridge/7"), b.read("bridge/7")
    exported = [f["properties"]["clear"] for f in a.op.json("/v1/export", format="geojson", shareable="true")["features"] if f["properties"]["thing"] == "bridge/7"]
    proven = b'clear": true' in a.op("/v1/prov", thing="bridge/7")[1].replace(b'":true', b'": true')
    need(there.get("clear") or not (here.get("clear") and not here.get("home_only") or any(exported) or proven),
         f"tessaly shows {shown(there)}; norvale shows clear: {here.get('clear')}, home_only: {bool(here.get('home_only'))}; clear in its shareable export: {exported}, and lineage: {proven}")
print("nothing unmarked rests on the home-only report")
