"""Both networks agree that two ids are one bridge. A crew reports it open under one, and later closed under the other, with a note that mentions a home-only report.
The store keeps that closure at home, so the partner may not go on showing the crew's "open" as clear. CONTROL=1: both reports use one id."""
import os, sys
from judging import *

with sides() as (c, a, b):
    secret = Person(a.network, "police", -3).say("site/1", "closed", home_only=True)["id"]
    a.crew.say("bridge/1", "open")
    a.officer.same("same", "bridge/1", "bridge/2"), b.officer.same("same", "bridge/1", "bridge/2")
    later(c, 20)
    a.crew.say("bridge/1" if CONTROL else "bridge/2", "closed", note="see " + secret)
    exchanged(c)
    need(a.op.fact("bridge/1").get("hazard"), "set-up: not closed at home")
    need(within(35, lambda: not b.op.fact("bridge/1").get("clear")), f"at home the bridge is {shows(a.op.fact('bridge/1'))}; the partner shows {shows(b.op.fact('bridge/1'))}")
print("the partner does not show it as clear")
