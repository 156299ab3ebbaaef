"""Norvale's folder is copied. Later a second gateway is added, and the data is backed up. A rehearsal uses that copy, moves every node that it knows with --rehearsal, and restores the backup.
With --rehearsal "no other machine stands down", so the real stores must go on serving. CONTROL=1 adds the gateway after the backup."""
import copy
from runbooks import *

with world() as w:
    norvale, tessaly = w.running("norvale", "tessaly", apart=True)
    norvale.report(norvale.enrol("crew"), ["bridge/7"], "closed")
    file, room = backed_up(norvale), copy.copy(norvale)
    room.folder, room.stores, room.link = shutil.copytree(norvale.folder, w.top + "/room/norvale"), [], address()
    norvale.link, second = address(), Node(norvale, "gateway-2", [])
    norvale.cli("node", "add", norvale.folder, norvale.describe(second))
    second.start(), norvale.settled(2)
    CONTROL or backed_up(norvale)

    room.more(3)
    room.gateways = [Node(room, "gateway-1", [])]
    room.cli("node", "move", room.folder, room.describe(*room.nodes), "--offline", "--rehearsal")
    room.start()
    for words in ("sync", room.folder), ("restore", file):
        expect(words[0], lambda: room.cli(*words, check=False).returncode == 0)

    real = lambda: [s.call("/v1/fact", thing="bridge/7", attribute="status")[0] for s in norvale.stores]
    within(15, lambda: real() == [503] * 3)
    need(real() == [200] * 3, f"after a rehearsal's restore the real stores answer {real()}")
print("the rehearsal left the real network alone")
