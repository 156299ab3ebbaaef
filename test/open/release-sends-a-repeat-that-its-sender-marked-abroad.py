"""In a network that no earlier release has run, a dispatcher passes on a crew's closure with a note of its own, and marks that home-only. The operator releases
whatever `held-back list` says was kept "on suspicion". A report that its sender marked never leaves. CONTROL=1: the report is first-hand."""
import os, sys
from judging import *

with sides() as (c, a, b):
    a.crew.say("bridge/1", "closed")
    original = {} if CONTROL else {"repeats": {"network": a.network.name, "source": "crew", "boot": "b1", "seq": 1}}
    Person(a.network, "dispatcher", -3).say("bridge/1", "closed", note="police suspect sabotage", home_only=True, **original)
    listed = [o["id"] for o in a.op.sure("/v1/held-back")["observations"]]
    done = listed and cli("held-back", "release", "--dir", c.folder, *listed, check=False)
    exchanged(c)
    abroad = [o for o in b.op.held() if "sabotage" in json.dumps(o)]
    need(not abroad, f"the list had {len(listed)} report, the release exited {done and done.returncode}, and the partner has the note {abroad and abroad[0]['note']!r} under the name {abroad and abroad[0]['source']!r}")
print("the note stayed at home")
