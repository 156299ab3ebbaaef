"""Norvale keeps its root key on a machine with no network, and governs with --offline and `publish`. It shares its substations with Tessaly alone, which holds them all.
A store's key is stolen. Norvale rekeys the store, and retires the old key as stolen. The link is healthy, so Tessaly's import point must go on moving.
CONTROL=1: the folder is synced just before the retirement."""
import os, sys
from operating import *
from crossing import instant, past

with world() as w:
    a, b = w.running("norvale", "tessaly")
    crew, robbed = a.enrol("crew", at=a.stores[0]), a.stores[2]
    of_a = lambda: (b.store.get("/v1/status") or {}).get("imports", {}).get(a.name, {})

    def offline(*words):
        a.cli(*words, "--offline"), a.cli("publish", a.folder + "/documents")

    b.cli("share", "set", b.folder, "--kind", "substation", "--with", a.name)
    offline("share", "set", a.folder, "--kind", "substation", "--with", b.name)
    time.sleep(3)
    for store in a.stores:
        a.report(crew, things("substation", 40), "open", at=store)
    expect("the substations at tessaly", lambda: b.store.count(a.name) == 120 and not of_a().get("partial"))

    robbed.stop()
    offline("node", "rekey", a.folder, robbed.name)
    robbed.start(), a.await_ready()
    if CONTROL:
        a.cli("sync", a.folder)
    offline("node", "retire", a.folder, robbed.name, "--stolen")
    time.sleep(5)
    a.report(crew, ["road/1"], "closed", at=a.stores[0])
    since = instant(a.store.get("/v1/time")["latest"])
    need(within(100, lambda: past(of_a().get("as_of"), since)),
         f"on a link that is {of_a().get('link')}, tessaly's import point has stood still for {time.time() - instant(of_a()['as_of']):.0f} s; "
         f"alarms at norvale: {sorted({x.get('name') or x.get('kind') for x in a.store.get('/v1/alarms')['alarms']})}")
print("the import point moves")
