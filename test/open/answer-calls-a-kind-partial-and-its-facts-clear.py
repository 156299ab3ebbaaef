"""A partner restricts some kinds, one after another, while lists are being read. An answer whose imports list a kind as partial may give
none of its facts as clear. CONTROL=1: the lists are read between the rules."""
import os, sys
from recorded import *

with lab() as c:
    n, t = c.networks
    reader, kinds, wrong, done = Caller(n), [f"depot{i}" for i in range(15)], set(), threading.Event()
    Caller(n, "crew").save([row(100 * k + i + 1, f"{kind}/{i}") for k, kind in enumerate(kinds) for i in range(20)])

    def read(at):
        status, page = reader.ask("/v1/facts", at=at, limit=1000)
        partial = page["imports"][t.name].get("partial", []) if status == 200 else []
        wrong.update(kind for f in page["facts"] if f.get("clear") and (kind := f["thing"].split("/")[0]) in partial) if partial else None
        return partial
    readers = [threading.Thread(target=lambda at=at: [read(at) for _ in iter(done.is_set, True)]) for at in range(0 if CONTROL else 3)]
    [r.start() for r in readers]
    try:
        for kind in kinds:
            cli("share", "set", f"{c.folder}/networks/{t.name}", "--kind", kind, "--with", "nobody")
            time.sleep(2 * CONTROL)
            need(within(30, lambda: kind in read(0)), "set-up: the rule did not cross")
    finally:
        done.set()
    need(not wrong, f"for {len(wrong)} of 15 kinds, one answer listed the kind as partial and gave its facts as clear and not partial")
print("every answer agreed with itself")
