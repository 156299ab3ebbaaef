"""A list has had a road open for 14 hours, and confirmed that ten minutes ago. Its next edition plans a closure for next week. The road is still clear today.
CONTROL=1: the row leaves the list, with no plan."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    (n,), at = c.networks, lambda minutes: utc(time.time() + 60 * minutes)
    m = mapping(c, prefix="road/", thing="lasting = true", status='gone = "open"', more='[period]\nattributes = ["status"]\nstart = "from"\nend = "to"')
    loader = n.source("loader", OFFICER)

    def edition(as_of, row):
        done = load(c, loader, m, as_of, "id,status,from,to\nZ,closed,,\n" + row, "--whole")
        given(done.returncode == 0, done.said)

    edition(at(-14 * 60), "A,open,,\n"), edition(at(-10), "A,open,,\n")
    given(fact(n, "road/A").get("clear"), "the road is not clear at first")
    edition("now", "" if CONTROL else f"A,closed,{at(10000)},{at(11000)}\n")
    need((f := fact(n, "road/A")).get("clear"), f"a closure of next week has made the road {described(f)}")
print("the road is clear")
