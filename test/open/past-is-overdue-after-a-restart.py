"""Two stores of three are restarted at once, on machines that stay up. An all-clear stays fresh. What was known at each of those moments may not call it overdue.
CONTROL=1: only one is restarted."""
from morning import *

with lab() as c:
    a = c.networks[0]
    op, crew, stores = Caller(a), Caller(a, "crew"), c.stores(a)[1 + CONTROL:]
    crew.save([say("bridge/7", "open")])
    time.sleep(3)
    [c.fault("kill", s["name"]) for s in stores], time.sleep(2), start_all(c, a)
    moments = []
    for _ in range(10):
        fact = op.fact("bridge/7")
        need(not fact.get("overdue"), "set-up: the present is overdue")
        moments.append(now(op)), time.sleep(1)
    time.sleep(5)
    pasts = [op.fact("bridge/7", known_at=t) for t in moments]
    wrong = [f for f in pasts if f.get("overdue")]
    need(not wrong, f"{len(wrong)} of 10 moments at which the bridge was fresh now show it overdue: {wrong and (wrong[0]['known'], wrong[0]['due'])}")
print("the past is as fresh as it was")
