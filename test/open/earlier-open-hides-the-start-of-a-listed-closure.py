"""A road left a list of closures two hours ago, and a crew saw it open an hour ago. The list now closes it in half an hour, and no later edition comes.
Ninety minutes into that closure the road is not clear. CONTROL=1: the crew says nothing."""
from common import *

with up(*SMALL, "--networks", "norvale") as c:
    (n,), at = c.networks, lambda minutes: utc(time.time() + 60 * minutes)
    m = mapping(c, prefix="road/", thing="lasting = true", status='gone = "open"', more='[period]\nattributes = ["status"]\nstart = "from"\nend = "to"')
    loader = n.source("loader", OFFICER)

    def edition(as_of, row):
        done = load(c, loader, m, as_of, "id,status,from,to\nZ,closed,,\n" + row, "--whole")
        given(done.returncode == 0, done.said)

    edition(at(-300), "A,closed,,\n"), edition(at(-120), "")
    CONTROL or n.source("crew", OFFICER).report(["road/A"], "open", age_seconds=3600)
    edition("now", f"A,closed,{at(30)},{at(3000)}\n")
    c.advance(120), time.sleep(3)
    need(not (f := fact(n, "road/A")).get("clear"), f"90 minutes into its listed closure the road is {described(f)}, on a report from before the list")
print("the road is not clear")
