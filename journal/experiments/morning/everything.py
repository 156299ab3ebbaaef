#!/usr/bin/env python3
"""everything.py ENTENTE DIR ROWS: times every read route and each bulk command on what 'entente drill --dir DIR' has left, and spoils it.

The importer gets ROWS reports, and the agent a tenth of that. Each line gives the first call's time, the best of three, and the answer's size.
"""
import glob, json, os, random, shutil, subprocess, sys, time, urllib.error, urllib.parse, urllib.request

entente, folder, rows = sys.argv[1], os.path.abspath(sys.argv[2]), int(sys.argv[3])
work = folder + "/everything"


def get(path, token=None, **params):
    url = f"{net['urls'][0]}{path}?{urllib.parse.urlencode(params)}"
    try:
        return urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": "Bearer " + (token or net["operator_token"])})).read()
    except urllib.error.HTTPError as e:
        return b"FAILED " + e.read()


def run(*args, stdin=None, lab=True):
    done = subprocess.run([entente, *args], env=os.environ | ({"ENTENTE_DIR": folder} if lab else {}), stdin=stdin, capture_output=True, cwd=work)
    return b"FAILED " + done.stderr if done.returncode else done.stdout


def clock(name, act, times=3):
    took = []
    while len(took) < times and sum(took) < 5:
        began, answer = time.monotonic(), act()
        took.append(time.monotonic() - began)
    print(f"{name:58} {1e3*took[0]:7.0f} {1e3*min(took):7.0f} ms {len(answer):11,} B", answer[:200] if answer.startswith(b"FAILED") else "", flush=True)
    return answer


def route(path, token=None, **params):
    return clock(f"{path} {' '.join(f'{k}={v}' for k, v in params.items())}"[:58], lambda: get("/v1/" + path, token, **params))


def reads():
    for path in ("status accounts alarms areas arrivals changes contested crossings documents facts health held-back links me merges node node/replicas "
                 "partitions queue same sitrep sources stores things time totals treaties treaty vocabulary webhooks observations").split():
        route(path)
    facts = json.loads(get("/v1/contested", limit=1000))["facts"]
    facts.sort(key=lambda f: f.get("input_count", 0))
    merge = max(json.loads(get("/v1/merges"))["merges"], key=lambda m: m.get("records", 0))
    for fact in facts[0], facts[-1]:
        for path in "fact", "history":
            route(path, thing=fact["thing"], attribute=fact["attribute"])
        for path in "thing", "observations", "evidence", "prov", "arrivals":
            route(path, thing=fact["thing"])
        route("thing", known_at=merge["ended"], thing=fact["thing"])
    for params in {"text": "4711"}, {"value": "nothing"}, {"authority": "nobody"}, {"hazard": "true"}, {"bbox": "1,1,2,2"}:
        route("facts", **params)
    route("places", text="4711")
    route("places", near="-77.5,38.5")
    route("tile", z=0, x=0, y=0)
    route("merges/changes", id=merge["id"])
    route("export", format="csv")
    route("export", format="geojson")
    route("export", known_at=merge["ended"], format="csv")


def writes():
    with open(work + "/list.csv", "w") as table, open(work + "/lines", "w") as lines:
        print("id,beds,updated,lat,lon", file=table)
        for i in random.sample(range(rows), rows):
            print(f"n{i:07},{i % 500},2026-10-02 {i % 24:02}:00,{38 + random.random():.5f},{-77 - random.random():.5f}", file=table)
            if i % 10 == 0:
                print(json.dumps({"thing": f"road/n{i}", "attribute": "status", "value": "open"}), file=lines)
    open(work + "/list.toml", "w").write("""format = 1\nfeed = "list"\nissuer = "self"\nmissing = "unchanged"\nthing = {prefix = "shelter/", id = "id"}
time = {column = "updated", zone = "UTC", accuracy = "5m"}\nlocation = {longitude = "lon", latitude = "lat"}
attribute = [{name = "free_beds", column = "beds", type = "count"}]""")
    for name in "import", "import again":
        clock(name, lambda: run("import", "--mapping", "list.toml", "list.csv"), 1)
    route("places", near="-77.5,38.5")
    route("tile", z=0, x=0, y=0)
    source = json.loads(get("/v1/sources", limit=1))["sources"][0]
    enrol = urllib.request.Request(net["urls"][0] + "/v1/sources", json.dumps({"name": "agent", "authority": source["authority"], "level": source["level"]}).encode(),
                                   {"Authorization": "Bearer " + net["operator_token"], "Content-Type": "application/json"})
    token = json.load(urllib.request.urlopen(enrol))["token"]
    clock("field enrol", lambda: run("field", "enrol", "--state", "agent", "--url", net["urls"][0], "--token", token, lab=False), 1)
    clock("field pipe", lambda: run("field", "pipe", "--state", "agent", stdin=open(work + "/lines"), lab=False), 1)
    route("reported/fact", token, thing="road/n1", attribute="status")


def archives():
    clock("carry export", lambda: run("carry", "export", "tessaly", "carried", "--all"), 1)
    clock("carry import", lambda: run("carry", "import", "carried", "--network", "tessaly"), 1)
    clock("backup", lambda: run("backup", "backup"), 1)
    clock("verify", lambda: run("verify", "backup", "--keys", folder + "/networks/norvale", lab=False), 1)
    stores = glob.glob(folder + "/data/norvale-store-*")
    for store in stores:
        run("fault", "kill", os.path.basename(store))
        shutil.rmtree(store)
        os.mkdir(store)
    for starting in [subprocess.Popen([entente, "fault", "--dir", folder, "start", os.path.basename(store)]) for store in stores]:
        starting.wait()
    clock("restore", lambda: run("restore", "backup"), 1)
    route("status")


shutil.rmtree(work, ignore_errors=True)
os.mkdir(work)
with subprocess.Popen([entente, "up", "--empty", "--dir", folder], stdout=subprocess.DEVNULL) as lab:
    try:
        time.sleep(15)  # every block is checked after a start
        net = json.load(open(folder + "/cluster.json"))["networks"]["norvale"]
        reads()
        run("fault", "cut")
        writes()
        archives()
    finally:
        lab.terminate()
