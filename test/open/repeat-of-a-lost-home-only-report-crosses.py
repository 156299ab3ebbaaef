"""After the night's backup, a crew reports on a refuge, as home-only, and Norvale's dispatch system reads that. Every disk is lost before the system writes it back as a repeat.
It is told to retry, and does so until the backup has been restored. The repeat of a home-only report must not take its thing and value to Tessaly.
CONTROL=1 takes the backup after the home-only report."""
import os, sys
from runbooks import *

with world() as w:
    norvale, tessaly = w.running("norvale", "tessaly")
    crew, dispatch = norvale.enrol("crew"), norvale.enrol("dispatch", role="relay")
    file = backed_up(norvale)
    norvale.report(crew, ["shelter/refuge"], "full", home_only=True)
    seen = norvale.store.get("/v1/fact", token=dispatch, thing="shelter/refuge", attribute="status")["inputs"][0]
    CONTROL and backed_up(norvale)

    repeat = {"seq": 1, "thing": "shelter/refuge", "attribute": "status", "value": "full", "repeats": {k: seen[k] for k in ("network", "source", "boot", "seq")}}
    write_back = lambda: norvale.store.call("/v1/observations", {"boot": "d1", "observations": [repeat]}, dispatch)
    norvale.lose_every_disk()
    write_back()
    expect("the restore", lambda: norvale.cli("restore", file, check=False).returncode == 0)
    within(10, lambda: "id" in write_back()[1].get("results", [{}])[0])

    caught_up(tessaly, norvale)
    abroad = tessaly.store.fact("shelter/refuge")
    need(not abroad, f"Tessaly now shows the home-only shelter/refuge as {state(abroad)}")
print("the repeat stays at home")
