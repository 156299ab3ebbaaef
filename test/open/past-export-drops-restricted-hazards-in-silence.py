"""A bridge is closed. Later its network restricts bridges. An officer exports the picture of the time between, with neither --home-only nor --shareable.
Such an export may not lack a hazard, so it must be refused with a 409, as an export of the present is.
CONTROL=1: the time asked for is after the rule."""
import os, sys
from sharing import *

with networks() as (c, a, b):
    crew = a.device("crew")
    crew.say("bridge/1", "closed"), crew.say("road/1", "open")
    time.sleep(4)
    then = a.op.json("/v1/time")["latest"]
    time.sleep(4)
    share(a, "bridge", "nobody")
    time.sleep(4)
    if CONTROL:
        then = a.op.json("/v1/time")["latest"]
        time.sleep(4)
    need(a.op("/v1/export")[0] == 409, "set-up: the export of the present is not refused")
    need(b"bridge/1" in a.op("/v1/export", known_at=then, home_only="true")[1], "set-up: the closure was not known then")
    done = subprocess.run([entente.BIN, "export", "--dir", c.folder, "--at", then], capture_output=True, text=True)
    need(done.returncode != 0, f"export --at exits 0 with {len(done.stdout.splitlines()) - 1} row; it has the closed bridge: {'bridge/1' in done.stdout}; its warnings: {done.stderr.strip()!r}")
print("refused:", done.stderr.strip()[:120])
