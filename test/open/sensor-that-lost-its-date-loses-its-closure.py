"""A sensor restarts with its date at 2000-01-01, says closed, and then sends the open that it had stored two hours before. CONTROL=1: its date is right."""
from common import *

with up(*SMALL) as c:
    (n, partner), at, faults = c.networks, lambda hours: utc(now(c) + hours * 3600), []
    agent, port = Device(c, n), free_port()
    with mosquitto(c.folder, port), agent.listen(port):
        time.sleep(7)  # a marker comes back
        publish(port, "reports/12", [line("road/12", "closed", observed_at=at(0) if CONTROL else "2000-01-01T00:00:05Z"), line("road/12", "open", observed_at=at(-2))])
        ready("both are saved", lambda: saved(n) >= 2)
    if (f := fact(n, "road/12")).get("clear"):
        faults.append("an open of two hours ago ends a closure of now: " + described(f))
finish(faults, "right")
