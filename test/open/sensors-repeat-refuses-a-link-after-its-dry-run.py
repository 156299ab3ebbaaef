"""A weak sensor keeps saying the same of a bridge. An officer reads a dry run of a link, and runs it, three times over, and each time the sensor has repeated itself
in between. What the link opens has not changed, so it is saved. CONTROL=1: the sensor is silent meanwhile."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    n, = c.networks
    os.environ["XDG_CACHE_HOME"] = c.folder + "/cache"
    duty, sensor, link = officer(n), n.source("sensor", 0), ("same", "add", "bridge/a", "bridge/b")
    n.source("crew", OFFICER).report(["bridge/a"], "closed")
    c.advance(60), time.sleep(1.5)
    n.source("commander", -1).report(["bridge/b"], "open"), sensor.report(["bridge/a"], "open")
    for _ in range(3):
        given("would open" in must(duty, *link, "--dry-run").said, "the link opens nothing")
        CONTROL or sensor.report(["bridge/a"], "open")
        if (done := command(duty, *link)).returncode == 0:
            break
    need(done.returncode == 0, "the link is refused each time: " + done.said)
print("the link is saved")
