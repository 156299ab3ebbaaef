"""One of Norvale's three stores has a larger disk than the others. Its partner sends more than the small disks hold. The partner's quota, half of each disk, must hold, and home must go on saving.
CONTROL=1: all three disks are small."""
from nets import *
def disks(n):
    for s in n.s: s.size = 80
    if not CONTROL: n.s[0].size = 800
n, t = two(gateways=1, small_disks=True, prepare=disks)
[sh(f"mount -o remount,size=1500m {s.disk}") for s in t.s]
crews, free = [t.enrol(f"crew-{i}") for i in range(10)], lambda s: shutil.disk_usage(s.disk).free >> 20
for i in range(150):
    t0 = time.time(); saved, a = t.s[i % 3].say([f"road/{i}-{j}" for j in range(500)], token=crews[i % 10], note=lambda: os.urandom(4000).hex())
    time.sleep(max(0, t0 + .6 - time.time()))
    if i % 10 == 0 and os.environ.get("V"): print(i, len(saved), [free(s) for s in n.s], n.s[1].call("/v1/status")[0], str(n.s[1].call("/v1/accounts")[1])[:300])
    if max(map(free, n.s[1:])) == 0: break
time.sleep(15)
saved, a = n.s[0].say([f"bridge/{j}" for j in range(100)])
reads = [s.call("/v1/facts")[0] for s in n.s]
end(len(saved) == 100 and reads == [200] * 3, f"MiB free {[free(s) for s in n.s]}; home saved {len(saved)} of 100 closures ({str(a.get('detail') or a['results'][0])[:150]}); default lists {reads}; s1's account {str(n.s[1].call('/v1/accounts')[1])[:300]}")
