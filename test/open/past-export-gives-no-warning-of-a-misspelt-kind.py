"""A bridge is closed, and a road is open. An officer exports the picture of a minute ago for the kinds "road,brigde". An empty list must not pass for good news,
so the command must warn of "brigde", as it does for the present. CONTROL=1 exports the present."""
import os, sys
from sharing import *

with networks("--networks", "norvale") as (c, a):
    crew = a.device("crew")
    crew.say("bridge/1", "closed"), crew.say("road/1", "open")
    time.sleep(4)
    then = a.op.json("/v1/time")["latest"]
    time.sleep(4)
    code, words = attempt("export", "--dir", c.folder, "--kind", "road,brigde", "-o", c.folder + "/out.csv", *([] if CONTROL else ["--at", then]))
    need("brigde" in words, f"the export exits {code} with no bridge, and prints {words!r}")
print(words[:200])
