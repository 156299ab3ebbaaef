"""A mapped gauge reads 5 cm, then 180 cm with an unreadable battery field or GPS fix. CONTROL=1: they are readable."""
from common import *

with up(*SMALL) as c:
    (n, partner), at, faults = c.networks, lambda hours: utc(now(c) + hours * 3600), []
    clerk, other, crew = (n.source(name, OFFICER) for name in ("clerk", "other", "crew"))
    m = write(c, "m.toml", open("examples/mappings/mqtt-gauges.toml").read() + '\n[[attribute]]\nname = "battery"\ncolumn = "battery"\ntype = "number"\n' + PLACED)
    with mosquitto(c.folder, port := free_port()), Device(c, n, "hub").listen(port, "--mapping", "gauges/+/up=" + m):
        for name, more in ("a", {"battery": "low"}), ("b", {"lon": 999, "lat": 999}), ("last", {}):
            publish(port, f"gauges/{name}/up", json.dumps({"ts": int(now(c)) - 60, "depth": 5}))
            publish(port, f"gauges/{name}/up", json.dumps({"ts": int(now(c)), "depth": 180, **({} if CONTROL else more)}))
        ready("the last message", lambda: fact(n, "gauge/last", "water_depth_cm").get("hazard"))
    faults += [f"gauge/{g} read 180 cm, and shows {described(f)}" for g in "ab" if not (f := fact(n, "gauge/" + g, "water_depth_cm")).get("hazard")]
finish(faults, "right")
