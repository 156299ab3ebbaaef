"""Norvale rehearses a restore as docs/runbooks/planned-changes.md says: a copy of the folder, `node move --offline --rehearsal`, empty disks, the backup.
To keep the copy away from partners it is given no gateway, so the file lists only the stores. An exercise then reports the closed bridge/7 open at the copy.
With --rehearsal "no other machine stands down": the real network must go on serving, and its partner must still show the closure. CONTROL=1 also lists the gateway in the file."""
import copy
from runbooks import *

with world() as w:
    norvale, tessaly = w.running("norvale", "tessaly", apart=True)
    crew = norvale.enrol("crew")
    norvale.cli("report", "bridge/7", "status", "closed", ENTENTE_TOKEN=crew)
    merged(norvale, tessaly)
    file = backed_up(norvale)

    room = copy.copy(norvale)
    room.folder, room.stores, room.link = shutil.copytree(norvale.folder, w.top + "/room/norvale"), [], address()
    room.more(3)
    room.gateways = [Node(room, "gateway-1", [])] if CONTROL else []
    if room.cli("node", "move", room.folder, room.describe(*room.nodes), "--offline", "--rehearsal", check=CONTROL).returncode == 0:  # to refuse is right too
        for s in room.stores:
            s.start()
        expect("the copy's sync", lambda: room.cli("sync", room.folder, check=False).returncode == 0)
        expect("the copy's restore", lambda: room.cli("restore", file, check=False).returncode == 0)
        room.cli("report", "bridge/7", "status", "open", ENTENTE_TOKEN=crew)

    real = lambda: [s.call("/v1/fact", thing="bridge/7", attribute="status")[0] for s in norvale.stores]
    within(15, lambda: tessaly.store.fact("bridge/7").get("value") == "open")
    statuses, abroad = real(), tessaly.store.fact("bridge/7")
    need(statuses == [200] * 3 and abroad.get("value") == "closed", f"after a rehearsal the real stores answer {statuses}, and the partner has the closed bridge as {state(abroad)}")
print("the rehearsal left the real network and its partner alone")
