"""A list has a road open, and a second row that closes it in an hour. An hour into that closure the road is overdue. The next edition has both rows, but the closure's start
is mistyped, and that row is skipped. A wrong row is no evidence, so the road must not be clear. CONTROL=1: the row is right."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    (n,), start = c.networks, time.time()
    at = lambda minutes: utc(start + 60 * minutes)
    m = mapping(c, prefix="road/", thing="lasting = true", status='gone = "open"', more='[period]\nattributes = ["status"]\nstart = "from"\nend = "to"')
    loader = n.source("loader", OFFICER)

    def edition(as_of, row, *flags):
        done = load(c, loader, m, as_of, f"id,status,from,to\nZ,closed,,\nA,open,,\n{row},{at(3000)}\n", "--whole", *flags)
        given(done.returncode == 0, done.said)

    edition(at(-120), f"A,closed,{at(60)}")
    c.advance(120), time.sleep(3)
    given(not fact(n, "road/A").get("clear"), "the road is clear before the second edition")
    edition(at(119), f"A,closed,{at(60)}" if CONTROL else "A,closed,soon", "--skip-bad-rows")
    need(not (f := fact(n, "road/A")).get("clear"), f"an hour into its listed closure the road is {described(f)}")
print("the road is not clear")
