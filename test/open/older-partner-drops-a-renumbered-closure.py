"""A sensor reports a road open. It restarts under the same boot name, with its token kept and its clock reset, and reports the road closed.
A partner on 1d8e3fed must not show the road as clear. CONTROL=1 gives the partner this release."""
from runbooks import *

with world() as w:
    a = w.found("norvale", 1)
    b = w.found("tessaly", 1, [a], NEW if CONTROL else w.release("1d8e3fed"))
    w.agree(w.draft(b, [a]), b, a)
    a.start(provision=True), b.start(provision=True)
    sensor = Conn(a.store.url, a.enrol("sensor"))
    now = sensor.json("/v1/time")
    for seq, value, clock in (50, "open", now["latest"]), (1, "closed", "2001-01-01T00:00:05Z"):
        sensor.save([{"seq": seq, "thing": "road/1", "attribute": "status", "value": value, "observed_at": clock}], boot="same", time_token=now["token"], sent_at=clock)
        time.sleep(3)
    expect("both reports at the partner", lambda: b.store.count(a.name) >= 2)
    caught_up(b, a)
    ours, theirs = a.store.fact("road/1"), b.store.fact("road/1")
    need(not ours.get("clear"), f"set-up: at home it is {state(ours)}")
    need(not theirs.get("clear"), f"at home it is {state(ours)}; at the partner {state(theirs)}")
print("neither network shows the road as clear")
