"""A report has a space as its attribute. CONTROL=1: a word."""
from common import *

with up(*SMALL) as c:
    (n, partner), at, faults = c.networks, lambda hours: utc(now(c) + hours * 3600), []
    clerk, other, crew = (n.source(name, OFFICER) for name in ("clerk", "other", "crew"))
    ask(n, "/v1/observations", {"boot": "b", "observations": [{"seq": i, "thing": "bridge/1", "attribute": a, "value": "closed"} for i, a in enumerate(["status", "deck" if CONTROL else " "])]}, crew.token)
    must(n, "export", "-o", c.folder + "/e.csv")
    if (done := command(clerk, "import", c.folder + "/e.csv")).returncode:
        faults.append("an untouched export is refused: " + done.said)
finish(faults, "right")
