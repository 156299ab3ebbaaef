"""A gauge and an officer see a dry road. Five hours later the gauge, which has restarted its numbering, reads 200 cm, with a true clock
and a new time token. The road must show the flood. CONTROL=1: the gauge keeps counting."""
from entente import *

with up("--networks", "norvale") as c:
    n, = c.networks
    gauge, officer, depth = n.source("gauge", 0), n.source("officer", 3), {"attribute": "water_depth_cm"}
    gauge.seq = 900
    for source in gauge, officer:
        source.report(["road/1"], 0, **depth)
    c.advance(300)
    time.sleep(1.5)
    if os.environ.get("CONTROL") != "1":
        gauge.seq = 0
    for _ in range(3):
        gauge.report(["road/1"], 200, **depth)
    f = n.call("/v1/fact", thing="road/1", **depth)
    need(f["value"] == 200, f"the road shows {f['value']} cm, {f['status']}, hazard={f.get('hazard')}, queued for {f.get('reasons')}")
print("the flood is shown")
