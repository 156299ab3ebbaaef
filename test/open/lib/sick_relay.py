"""Norvale reaches Ormond through Tessaly. The first store of one network (WHERE=0, 1 or 2) cannot call its peers (FAULT=mute), or has a full disk (FAULT=full).
Ormond's import point for Norvale must move on. Ormond must get every report. CONTROL=1: that store is dead instead."""
from nets import *
nets = line(); n, t, o = nets
S, fault = nets[int(os.environ.get("WHERE", 0))].s, os.environ.get("FAULT", "mute"); bad = S[int(os.environ.get("SICK", 0))]
n.enrol("gone")
if CONTROL: bad.kill()
elif fault == "mute": drop(*calls([bad], S))
elif fault == "full": bad.fill()
else: atexit.register(subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(bad.process.pid), "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=900s"], stderr=subprocess.DEVNULL).kill)
time.sleep(8)
n.s[1].sure("/v1/revocations", {"name": "gone"})
left = {f"bridge/{i}" for i in range(300)}
assert within(30, lambda: left.difference_update(n.s[1].say(sorted(left))[0]) or not left), "set-up: not saved"
mark, t0 = n.s[1].sure("/v1/time")["latest"], time.time()
point = lambda: o.s[1].sure("/v1/status")["imports"]["norvale"]
moved = within(int(os.environ.get("PATIENCE", 90)), lambda: (point()["as_of"] or "") > mark or time.sleep(1))
end(moved, f"after {time.time() - t0:.0f} s Ormond has {len(o.s[1].sure('/v1/facts', limit=1000)['facts'])} of 300 closures saved by {mark}, and says {point()}; " +
    ("" if moved else " | ".join(" ".join(x.s[1].cli("health")[1].split())[:450] for x in (n, o))))
