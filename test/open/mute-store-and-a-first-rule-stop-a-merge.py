"""In a cut, Norvale closes 300 roads and signs its first sharing rule, on another kind. One store of three then cannot call its peers (or FAULT=full). The roads must cross when the link returns.
CONTROL=1: that store is dead instead. CONTROL=2: there is no rule."""
from nets import *
n, t = two(gateways=1, small_disks=True); bad, ok = n.s[1], n.s[2]
link, fault = calls(t.g, n.g), calls([bad], n.s) * (os.environ.get("FAULT", "mute") == "mute")
drop(*link); time.sleep(8)
assert len(ok.say([f"{k}/{i}" for k in ("road", "substation") for i in range(300)])[0]) == 600, "set-up: not saved"
os.environ.get("CONTROL") == "2" or cli("share", "set", n.folder, "--kind", "substation", "--with", "nobody")
time.sleep(5)
bad.kill() if CONTROL else drop(*link, *fault) if fault else bad.fill()
ok.say([f"depot/{i}" for i in range(300)], "open"); time.sleep(8)
drop(*fault); t0 = time.time()
count = lambda: len(t.s[0].sure("/v1/facts", kind="road", limit=1000)["facts"])
whole = within(int(os.environ.get("PATIENCE", 100)), lambda: count() == 300 or time.sleep(1))
end(whole, f"after {time.time() - t0:.0f} s the partner has {count()} of 300 closed roads; " + ("" if whole else " | ".join(" ".join(x.s[2].cli("health")[1].split())[:900] for x in (n, t))))
