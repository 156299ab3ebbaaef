"""Four ids are agreed in a chain, and only those at its ends have reports, so Ostia's "open" has ended Norvale's closure. In a cut, Ostia parts the two in the middle. Norvale sees that
in a summary, and shows its closure again. Ostia is then lost, and the others go on without it. The road must stay closed or queued. CONTROL=1: the history has come first."""
from sharing import *

PARTS = range(24)
with networks("--networks", "norvale,ostia,tessaly", "--stores", "1") as (c, a, lost, b):
    ours, left, right, theirs = itertools.islice(names("road/", PARTS), 4)
    patrol, officers = lost.device("crew"), {side: side.device("duty", role="officer") for side in (a, lost, b)}
    say = lambda side, word, *pairs: officers[side].conn.json("/v1/same", {"say": word, "pairs": pairs})
    a.device("crew").say(ours, "closed")
    caught_up(lost, a), c.advance(30), time.sleep(2)
    patrol.say(theirs, "open")
    for side in officers:
        [say(side, "same", pair) for pair in ([ours, left], [left, right], [right, theirs])]
    for reader, origin in itertools.permutations(officers, 2):
        caught_up(reader, origin)
    need(a.read(ours).get("clear"), "set-up: the link opened nothing")
    lost.cap(a, 1)
    c.fault("cut", lost.name, a.name), c.fault("cut", lost.name, b.name)
    patrol.survey(PARTS, 8), say(lost, "apart", [left, right]), patrol.survey(PARTS, 8)
    since = lost.now()
    time.sleep(7)
    c.fault("heal", lost.name, a.name)
    a.await_summary(lost, since, 90)
    if CONTROL:
        a.await_history(lost)
    c.fault("cut", lost.name, a.name)
    need(a.read(ours).get("hazard"), "set-up: the summary does not show the parting")
    draft = draft_without(c, a, lost)
    for side in a, b:
        run("treaty", "sign", side.folder, draft, "--without", lost.name)
    until("set-up: version 2", lambda: version(a) == version(b) == 2)
    time.sleep(15)
    need(not (f := a.read(ours)).get("clear"), f"the road that Norvale showed as closed is now clear: {shown(f)}")
print("the road is", shown(f))
