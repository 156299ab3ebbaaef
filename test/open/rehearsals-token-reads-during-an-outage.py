"""A pupil is enrolled as a reader at a rehearsal. CHANGELOG.md says that such a token "reads nothing in the network". Two real stores then die, and the pupil asks the third for a stale read.
It must be refused, as it was a moment before. CONTROL=1 leaves the stores running."""
import copy
from runbooks import *

with world() as w:
    n = w.running("norvale", apart=True)
    crew, file = n.enrol("crew"), backed_up(n)
    room = copy.copy(n)
    room.folder, room.stores = shutil.copytree(n.folder, w.top + "/room/norvale"), []
    room.cli("node", "move", room.folder, room.describe(*room.more(3)), "--offline", "--rehearsal")
    room.start()
    for words in ("sync", room.folder), ("restore", file):
        expect(words[0], lambda: room.cli(*words, check=False).returncode == 0)
    pupil = expect("an enrolment", lambda: room.store.get("/v1/sources", {"name": "pupil", "role": "reader"}))["token"]
    n.report(crew, ["bridge/7"], "closed")
    read = lambda: n.store.call("/v1/fact", token=pupil, thing="bridge/7", attribute="status", stale="true")
    need(read()[0] == 401, "set-up: the token is not refused")
    for s in () if CONTROL else n.stores[1:]:
        s.kill()
    need(not within(10, lambda: read()[0] == 200), "a rehearsal's token, which this store has just refused, reads the real network once it has no majority")
print("the token reads nothing")
