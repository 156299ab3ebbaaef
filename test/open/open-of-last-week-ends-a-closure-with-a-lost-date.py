"""A sensor has been off for eight days, and starts with its date at 2000-01-01. It says closed, and then sends the open that it had stored before it went off.
The closure stands, or the fact is queued. CONTROL=1: it was off for six days."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    n, = c.networks
    agent, port, stored = Device(c, n), free_port(), utc(now(c) - (6 if CONTROL else 8) * 86400)
    with mosquitto(c.folder, port), agent.listen(port):
        time.sleep(7)  # a marker comes back
        publish(port, "reports/12", [line("road/12", "closed", observed_at="2000-01-01T00:00:05Z"), line("road/12", "open", observed_at=stored)])
        ready("both are saved", lambda: saved(n) >= 2)
    f = fact(n, "road/12")
    need(f.get("hazard") or f.get("rank"), "an open of eight days ago has ended a closure of now: " + described(f))
print("the closure stands")
