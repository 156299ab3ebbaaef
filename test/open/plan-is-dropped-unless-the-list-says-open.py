"""A list of closures names a road for the first time, with a closure that begins in an hour. A crew saw the road open before that list, and no later edition comes.
An hour into the closure the road must not be clear. Likewise where the list's last closure of it has passed its end. CONTROL=1: the road had once been listed, and had left."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    (n,), start = c.networks, time.time()
    at = lambda minutes: utc(start + 60 * minutes)
    m = mapping(c, prefix="road/", thing="lasting = true", status='gone = "open"', more='[period]\nattributes = ["status"]\nstart = "from"\nend = "to"')
    loader = n.source("loader", OFFICER)

    def edition(as_of, rows):
        done = load(c, loader, m, as_of, "id,status,from,to\nZ,closed,,\n" + rows, "--whole")
        given(done.returncode == 0, done.said)

    past = f"B,closed,{at(-400)},{at(-200)}\n"
    edition(at(-300), past + ("A,closed,,\n" if CONTROL else "")), edition(at(-150), "" if CONTROL else past)
    n.source("crew", OFFICER).report(["road/A", "road/B"], "open", age_seconds=3600)
    edition("now", ("" if CONTROL else past) + "".join(f"{road},closed,{at(60)},{at(3000)}\n" for road in "AB"))
    c.advance(120), time.sleep(3)
    faults = [f"an hour into its listed closure {road} is {described(f)}" for road in ("road/A", "road/B") if (f := fact(n, road)).get("clear")]
finish(faults, "neither road is clear")
