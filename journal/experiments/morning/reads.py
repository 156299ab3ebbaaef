#!/usr/bin/env python3
"""reads.py ENTENTE DIR [NAME...]: times a duty officer's reads on the merged storm that 'entente drill --dir DIR' has left.

ENTENTE_MEMORY sets the stores' budget.
"""
import glob, json, os, random, subprocess, sys, time, urllib.error, urllib.parse, urllib.request

entente, folder, only = sys.argv[1], sys.argv[2], sys.argv[3:]
refusals = []  # the progress of each, if it gave any


def call(path, body=None, token=None, **params):
    request = urllib.request.Request(f"{net['urls'][0]}{path}?{urllib.parse.urlencode(params)}", body and json.dumps(body).encode(),
                                     {"Authorization": "Bearer " + (token or net["operator_token"]), "Content-Type": "application/json"})
    for _ in range(100):
        try:
            text = urllib.request.urlopen(request).read()
            return json.loads(text) if text[:1] == b"{" else text
        except urllib.error.HTTPError as e:
            why = e.read()
            if e.code != 503:
                break
            refusals.append(round(json.loads(why).get("progress", -1), 2))
            time.sleep(0.05)
    raise RuntimeError(f"{path}: {why}")


def timed(name, act, most=100):
    if only and name not in only:
        return
    took = []
    refusals.clear()
    while len(took) < most and sum(took) < 12:
        began = time.monotonic()
        try:
            act()
        except Exception as e:
            return print(name, "FAILED", repr(e)[:200], flush=True)
        took.append(time.monotonic() - began)
    first = took[0]
    took.sort()
    print(f"{name} n={len(took)} first={1e3*first:.0f} p50={1e3*took[len(took)//2]:.0f} p99={1e3*took[(99*len(took)+99)//100-1]:.0f} ms", *refusals[:9], flush=True)


def command(*args):
    subprocess.run([entente, *args, "--dir", folder], stdout=subprocess.DEVNULL, check=True)


def gdal(road):
    found = subprocess.run(["ogrinfo", "-ro", "-oo", "USERPWD=gis:" + net["operator_token"], f"OAPIF:{net['urls'][0]}/ogc", "road", "-where", f"thing = '{road}'"],
                           capture_output=True, text=True, check=True).stdout
    assert found.count("OGRFeature") == 1 and f"thing (String) = {road}\n" in found, found


def peaks():
    children = " ".join(open(f).read() for f in glob.glob(f"/proc/{lab.pid}/task/*/children")).split()
    return max(int(line.split()[1]) >> 10 for pid in children for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM"))


if os.path.exists(folder + "/cluster.json"):
    os.remove(folder + "/cluster.json")
lab = subprocess.Popen([entente, "up", "--empty", "--dir", folder], stdout=subprocess.DEVNULL)
try:
    while not os.path.exists(folder + "/cluster.json") and lab.poll() is None:
        time.sleep(0.2)
    net = json.load(open(folder + "/cluster.json"))["networks"]["norvale"]
    status = call("/v1/status")
    time.sleep(5)  # every block is checked after a start
    merge = max(call("/v1/merges")["merges"], key=lambda m: m.get("records", 0))
    print(status["facts"], "facts,", status["contested"], "queued,", merge["records"], "merged; peak", peaks(), "MiB")
    some = call("/v1/contested", limit=1000)["facts"]
    roads = call("/v1/facts", kind="road", partition=random.randrange(256), limit=1000)["facts"]
    timed("gdal", lambda: gdal(random.choice(roads)["thing"]), 3)
    timed("queue", lambda: call("/v1/queue", limit=100, mine="true"))
    timed("search", lambda: call("/v1/facts", limit=100, text=random.randrange(10_000, 99_999)))
    timed("past-fact", lambda: call("/v1/thing", thing=random.choice(some)["thing"], known_at=merge["ended"]))
    timed("totals", lambda: call("/v1/totals", by="kind"), 20)
    timed("sum", lambda: call("/v1/totals", sum="free_beds", where="status:open"), 20)
    timed("sitrep", lambda: call("/v1/sitrep"), 1)
    page = {}
    turn = lambda: page.update(call("/v1/merges/changes", id=merge["id"], limit=100, cursor=page.get("next", "")))
    timed("changes", turn, 1)
    timed("later-changes", turn, 100)
    for name, narrowed in {"last-changes": {"change": "new"}, "road-changes": {"kind": "road"}}.items():
        timed(name, lambda: call("/v1/merges/changes", id=merge["id"], limit=100, **narrowed), 20)
    plan = f"{folder}/{time.time()}.plan"
    timed("plan", lambda: command("queue", "plan", "--kind", "road", "--limit", "1000", "-o", plan), 1)
    timed("rule", lambda: command("queue", "rule", plan, "--reason", "until inspected"), 1)
    print(page.get("total"), "changes; peak", peaks(), "MiB")
finally:
    lab.terminate()
    lab.wait()
