"""A bridge has 3 t under one id and 40 t under the other. The ids are agreed, and an officer rules 40. Tessaly then disputes the link.
A ruling that loosens makes no id clearer than it would be without it, so the 40 t id must be queued. CONTROL=1: no ruling."""
import sys
from judging import *
A,B,L="bridge/nv-1","bridge/tg-1","load_limit_t"
with sides("--gateways","1","--stores","1") as (c,n,t):
    n.crew.say(A,3,L),t.crew.say(B,40,L)
    n.officer.same("same",A,B),t.officer.same("same",A,B);exchanged(c)
    if not CONTROL: n.officer.must_rule(A,40,L)
    exchanged(c);t.officer.same("apart",A,B);exchanged(c)
    f=t.op.fact(B,L)
    print(A,shows(t.op.fact(A,L)),";",B,shows(f),f["sentence"])
    sys.exit(quiet(f))
