"""Norvale's three disks are alike. Its partner reports ever more things. The partner's quota, half of each disk, must stop that while home can still save.
MODE=plain: a status for each thing. MODE=text: a description. MODE=shape: a flood's outline. CONTROL=1: the bytes are in notes, which the picture does not copy."""
from nets import *
import random, uuid, math
MODE = "note" if CONTROL else os.environ.get("MODE", "shape")
n, t = two(gateways=1, small_disks=True, prepare=lambda n: [setattr(s, "size", int(os.environ.get("MIB", 80))) for s in n.s])
[sh(f"mount -o remount,size=1500m {s.disk}") for s in t.s]
crews, free = [t.enrol(f"crew-{i}") for i in range(10)], lambda s: shutil.disk_usage(s.disk).free >> 20
def line():
    x, y = random.uniform(1, 9), random.uniform(45, 55)
    return {"type": "LineString", "coordinates": [[round(x + random.random() / 50, 7), round(y + random.random() / 50, 7)] for _ in range(200)]}
count, more = {"note": (500, {"note": lambda: os.urandom(2000).hex()}), "text": (500, {"attribute": "description", "value": lambda: os.urandom(2000).hex()}),
               "shape": (800, {"location": line}), "plain": (20000, {})}[MODE]
account = lambda: n.s[1].call("/v1/accounts")[1].get("accounts", {}).get("tessaly", {})
for i in range(400):
    t0 = time.time(); saved, a = t.s[i % 3].say([f"road/{uuid.uuid4()}" for j in range(count)], token=crews[i % 10], **more)
    time.sleep(max(0, t0 + .5 - time.time()))
    if i % 10 == 0 and os.environ.get("V"): print(i, len(saved), [free(s) for s in n.s], account().get("used", {}).get("bytes", 0) >> 20)
    if sorted(map(free, n.s))[1] == 0 or account().get("full"): break
time.sleep(20)
saved, a = n.s[0].say([f"bridge/{j}" for j in range(100)])
reads = [s.call("/v1/facts")[0] for s in n.s]
os.environ.get("V") and sh(f"ls -lS {n.s[1].disk} | head -12")
end(len(saved) == 100 and reads == [200] * 3, f"MiB free {[free(s) for s in n.s]}; home saved {len(saved)} of 100 closures ({str(a.get('detail') or '')[:150]}); default lists {reads}; s1's account {str(account())[:300]}")
