"""Norvale's duty desk has a webhook on hazards, and bridge/7 is closed. Norvale rehearses a restore as the runbooks say: a copy of the folder, every node moved with --rehearsal,
no device and no partner in reach. An exercise reports the bridge open at the copy. The real desk must not be told, under the real secret, that the hazard has ended.
CONTROL=1 adds the webhook after the backup."""
import copy, http.server
from runbooks import *

messages = []


class Desk(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        messages.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(200), self.end_headers()

    def log_message(self, *_):
        pass


desk = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Desk)
threading.Thread(target=desk.serve_forever, daemon=True).start()
with world() as w:
    n = w.running("norvale", apart=True)
    crew = n.enrol("crew")
    n.cli("report", "bridge/7", "status", "closed", ENTENTE_TOKEN=crew)
    file = backed_up(n)
    n.cli("webhook", "add", "desk", f"http://127.0.0.1:{desk.server_port}/", "--on", "hazard", "--every", "1s")
    expect("a first message", lambda: messages)
    CONTROL or backed_up(n)

    room = copy.copy(n)
    room.folder, room.stores = shutil.copytree(n.folder, w.top + "/room/norvale"), []
    room.cli("node", "move", room.folder, room.describe(*room.more(3)), "--offline", "--rehearsal")
    room.start()
    for words in ("sync", room.folder), ("restore", file):
        expect(words[0], lambda: room.cli(*words, check=False).returncode == 0)
    within(10, lambda: len(messages) > 1)
    room.cli("report", "bridge/7", "status", "open", ENTENTE_TOKEN=crew)

    ended = within(15, lambda: [m["text"] for m in messages if m.get("ended")])
    need(not ended, f"the real bridge/7 is {n.store.fact('bridge/7').get('value')}, and a rehearsal told the real desk: {ended}")
print("the rehearsal told the real desk nothing")
