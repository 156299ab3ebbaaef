"""Tessaly keeps its root key offline. The networks merge after a power cut at Tessaly. Later Tessaly's stores are rekeyed, and their old keys retired as stolen, with --offline and `publish`.
The stores of both networks are restarted. Each network still holds every report, so each can still say what it knew before, and what that merge changed.
CONTROL=1 syncs Tessaly's folder before the retirement."""
import os, sys
from runbooks import *

with world() as w:
    norvale, tessaly = w.running("norvale", "tessaly")
    crew = tessaly.enrol("crew")
    merged(norvale, tessaly)
    tessaly.stop()  # so that its stores sign a new crossing, which the folder lacks
    for s in tessaly.stores:
        s.start()
    tessaly.await_ready(), time.sleep(3)
    tessaly.cli("report", "bridge/7", "status", "closed", ENTENTE_TOKEN=crew)
    tessaly.gateways[0].start()
    merged(norvale, tessaly)
    time.sleep(3)
    then = {n: n.store.get("/v1/time")["earliest"] for n in (norvale, tessaly)}
    past = lambda n: n.store.call("/v1/fact", thing="bridge/7", attribute="status", known_at=then[n])
    changes = lambda: norvale.cli("changes", "tessaly", check=False)
    expect("the past", lambda: all(past(n)[1].get("value") == "closed" for n in then) and "bridge/7" in changes().stdout)

    for s in tessaly.stores:
        tessaly.cli("node", "rekey", tessaly.folder, s.name, "--offline")
        s.stop(), s.start(), tessaly.await_ready()
    CONTROL and tessaly.cli("sync", tessaly.folder)
    for s in tessaly.stores:
        tessaly.cli("node", "retire", tessaly.folder, s.name, "--stolen", "--offline")
    tessaly.cli("publish", tessaly.folder + "/documents")
    merged(norvale, tessaly)
    for s in norvale.stores + tessaly.stores:
        s.stop(), s.start(), s.network.await_ready()

    refusals = lambda: {n.name: body.get("detail") for n in then for status, body in [past(n)] if status != 200}
    within(20, lambda: not refusals())
    refused, listed = refusals(), changes()
    need(not refused and "bridge/7" in listed.stdout, f"known_at is refused: {refused}; Norvale's 'entente changes' exits {listed.returncode}")
print("both networks can still read their past")
