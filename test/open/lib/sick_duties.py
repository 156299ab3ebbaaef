"""Holds one minority fault, and sees whether the sound stores take over each duty."""
from nets import *
n, t = two(small_disks=True); k = int(os.environ.get("SICK", 0)); S, G = n.s[k:] + n.s[:k], n.g
PATIENCE = int(os.environ.get("PATIENCE", 45))
net = lambda *r: (lambda: drop(*r), drop)
def strace(s, what):
    p = []
    return lambda: p.append(subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(s.process.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:" + what], stderr=subprocess.DEVNULL)), lambda: (p[0].kill(), p[0].wait())
big = lambda rules: [r + " meta length > 1400" for r in rules]
F = {"none": net(),
 "store-to-gateways": net(*calls(S[:1], G)), "gateways-to-store": net(*calls(G, S[:1])),
 "gateway-to-stores": net(*calls(G[:1], S)), "stores-to-gateway": net(*calls(S, G[:1])),
 "line": net(*calls(t.g[:1], G[:1])), "crossed-gateways": net(*calls(G[:1], S), *calls(S, G[1:])),
 "pair": net(*calls(S[:2], S[:2])), "mute": net(*calls(S[:1], S)), "deaf": net(*calls(S, S[:1])),
 "apart-with-gateway": net(*calls([S[0], G[0]], S[1:] + G[1:]), *calls(S[1:] + G[1:], [S[0], G[0]])),
 "apart-but-gateways": net(*calls(S[:1], S), *calls(S, S[:1])),
 "mtu-line": net(*big([f"tcp dport {G[0].port + 1}", f"tcp sport {G[0].port + 1}"])),
 "mtu-store": net(*big([f"tcp dport {S[0].port}", f"tcp sport {S[0].port}", f"meta skgid {S[0].port}"])),
 "mtu-gateway": net(*big([f"tcp sport {G[0].port}"])),
 "lossy-line": net(f"tcp sport {G[0].port + 1} numgen random mod 100 < 40"), "lossy-store": net(f"meta skgid {S[0].port} numgen random mod 100 < 40"),
 "full": (S[0].fill, S[0].free), "hung": strace(S[0], "delay_enter=900s"), "slow": strace(S[0], "delay_enter=7s"), "eio": strace(S[0], "error=EIO"),
 "hung-gateway": strace(G[0], "delay_enter=900s")}
import base64, http.server, threading
got = []
class H(http.server.BaseHTTPRequestHandler):
    def do_POST(self): got.append(self.path + self.rfile.read(int(self.headers["Content-Length"])).decode()); self.send_response(204); self.end_headers()
    def log_message(self, *_): pass
srv = http.server.ThreadingHTTPServer(("127.0.0.1", 6000), H); threading.Thread(target=srv.serve_forever, daemon=True).start()
ok = S[1]; hooks = [f"{on}{i}" for on in ("queue", "hazard") for i in range(3)]
for h in hooks: ok.sure("/v1/webhooks", {"name": h, "url": f"http://127.0.0.1:6000/{h}", "secret": "whsec_" + base64.b64encode(os.urandom(32)).decode(), "every_seconds": 1, **({"on": "hazard"} if h[0] == "h" else {})})
ok.say(["bridge/1", "bridge/2"], "open"); time.sleep(8)
name = sys.argv[1]; rules = []
import nets
real = nets.drop
def drop(*r): rules[:] = r; real(*r)
F["dead"] = S[0].kill, S[0].start
if CONTROL: name = "dead"
F[name][0](); name in ("hung", "slow") and atexit.register(F[name][1]); ok.say([f"x/{i}" for i in range(300)], "open"); time.sleep(15)
real(*rules, *calls(t.g, G)); time.sleep(12); t.s[0].say(["bridge/1"]); ok.say(["bridge/2"]); time.sleep(6); real(*rules)
def timed(what, f):
    t0 = time.time(); return f"{what} {time.time() - t0:.0f}" if within(PATIENCE + 15, f) else what.upper() + " FAILS"
at = ok.sure("/v1/time")["latest"]
def merged():
    return any(f["thing"] == "bridge/1" for m in ok.call("/v1/merges")[1].get("merges", ()) if m["ended"] for f in ok.call("/v1/merges/changes", id=m["id"])[1].get("facts", ()))
jobs = {"cross": lambda: ok.fact("bridge/1").get("hazard"), "merge": merged, "past": lambda: ok.fact("bridge/2", known_at=at).get("hazard"),
 "enrol+revoke": lambda: ok.call("/v1/sources", {"name": (x := os.urandom(4).hex()), "authority": "o", "level": "officer"})[0] == 200 and ok.call("/v1/revocations", {"name": x})[0] == 200,
 "backup": lambda: ok.cli("backup", TOP + "/b")[0] == 0, "feed": lambda: any(f["thing"] == "bridge/2" and f.get("hazard") for f in ok.call("/v1/changes", limit=5000)[1].get("facts", ())),
 **{h: lambda h=h: any(m.startswith("/" + h) and "bridge/1" in m for m in got) for h in hooks}}
jobs = {j: f for j, f in jobs.items() if j.startswith(os.environ.get("ONLY", ""))}
run = lambda: [f.result() for f in [pool.submit(timed, *j) for j in jobs.items()]]
said = run(); failed = "FAILS" in str(said)
if failed: F[name][1](); PATIENCE = 15
end(not failed, f"s{k} {name}: {said}" + (f"; once the fault has ended: {run()}; merges {ok.call('/v1/merges')[1].get('merges')}" if failed else ""))
