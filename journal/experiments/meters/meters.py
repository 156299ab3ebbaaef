#!/usr/bin/env python3
"""A head-end tells of many meters during a cut, and a partner then merges them while a crew reports closures."""
import argparse, concurrent.futures, datetime, glob, http.client, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request

p = argparse.ArgumentParser(description=__doc__)
p.add_argument("program")
p.add_argument("--meters", type=int, default=5_000_000)
p.add_argument("--rounds", type=int, default=2)
p.add_argument("--stores", type=int, default=3)
p.add_argument("--memory", default="2GiB")
p.add_argument("--partner", default="1GiB")
p.add_argument("--senders", type=int, default=4)
p.add_argument("--thing", default="feeder", choices=["feeder", "own", "padded"], help="ten meters to a feeder, or each a thing, whose id may have zeros")
p.add_argument("--no-witness", action="store_true")
p.add_argument("--cap", help="the link's Mbit/s; a low one brings a summary")
p.add_argument("--patience", type=int, default=240)
p.add_argument("--profiles", help="a folder for the first stores' profiles")
a = p.parse_args()
signal.signal(signal.SIGTERM, lambda *_: (os.killpg(lab.pid, signal.SIGKILL), os._exit(1)))
folder = tempfile.mkdtemp(prefix="meters-")


def call(url, token, path, body=None):
    c = http.client.HTTPConnection(url.split("//")[1], timeout=120)
    try:
        c.request("POST" if body else "GET", path, body and (body if isinstance(body, bytes) else json.dumps(body)), {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
        reply = c.getresponse()
        return reply.status, reply.read()
    except OSError as error:
        return 0, repr(error).encode()
    finally:
        c.close()


def ask(net, path, body=None, token=None):
    for _ in range(100):
        status, answer = call(net["urls"][0], token or net["token"], path, body)
        if status in (200, 201):
            return json.loads(answer)
        time.sleep(0.3)
    sys.exit(f"{path}: {status} {answer[:300]}")


def start(*flags):
    lab = subprocess.Popen([a.program, "up", "--empty", "--dir", folder, "--networks", "home,partner", "--stores", str(a.stores), "--gateways", "1", "--link", "fibre", *flags], stdout=subprocess.DEVNULL, start_new_session=True,
                           env=os.environ | {"ENTENTE_MEMORY_partner": a.partner})
    while not os.path.exists(folder + "/cluster.json"):
        time.sleep(0.1)
    return lab


def stores(name):
    return [int(d[6:]) for d in glob.glob("/proc/[0-9]*") if (args := read(d + "/cmdline")) and folder in args and f" {name}-store-" in args]


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def cpu(name):
    return sum(sum(map(int, read(f"/proc/{s}/stat").rsplit(")", 1)[1].split()[11:13])) for s in stores(name)) / 100


def peak(name):
    return max(int(re.search(r"VmHWM:\s*(\d+)", read(f"/proc/{s}/status"))[1]) for s in stores(name)) >> 10


def profile(name, stage):
    url = read(sorted(glob.glob(f"{folder}/**/{name}-store-1/pprof.url", recursive=True), key=os.path.getmtime)[-1]).strip()
    time.sleep(float(os.environ.get("AFTER", 8)))
    for what in "profile?seconds=10", "heap", "goroutine":
        open(f"{a.profiles}/{stage}.{what.split('?')[0]}", "wb").write(urllib.request.urlopen(f"{url}/{what}").read())


def profiled(name, stage):
    if a.profiles:
        threading.Thread(target=profile, args=(name, stage), daemon=True).start()


def send(job):
    """Returns why a batch was retried, each time that it was."""
    urls, token, turn, at = job
    thing = {"feeder": lambda i: f"feeder/{i % (a.meters // 10)}", "own": lambda i: f"meter/{i}", "padded": lambda i: f"meter/{i:09}"}[a.thing]
    rows = ",".join(f'{{"seq":{turn * a.meters + i + 1},' + ("" if a.no_witness else f'"witness":"meter-{i:09}",') + f'"thing":"{thing(i)}","attribute":"supply","value":"{("off", "on")[turn % 2]}"}}' for i in range(at, min(at + 5000, a.meters)))
    url, retries = urls[at // 5000 % len(urls)], []
    body = f'{{"boot":"b1","time_token":"{ask({"urls": [url]}, "/v1/time", token=token)["token"]}","observations":[{rows}]}}'.encode()
    while len(retries) < 60:
        status, answer = call(url, token, "/v1/observations", body)
        if status == 200 and b'"error"' not in answer:
            return retries
        retries.append(re.sub(r"\d+", "N", (re.search(rb'"(?:error|detail)":\s*"([^"]*)', answer) or [0, answer])[1][:140].decode()))
        time.sleep(0.5)
    raise RuntimeError(f"refused at {at} of round {turn}: {retries[-1]}")


lab = start("--memory", a.memory)
try:
    info = json.load(open(folder + "/cluster.json"))
    home, partner = [n | {"token": n["operator_token"]} for n in map(info["networks"].get, info["order"])]
    fault = lambda verb: call(info["control"]["url"], info["control"]["token"], "/fault", {"action": verb, "args": []})
    enrol = lambda name, grade: ask(home, "/v1/sources", {"name": name, "authority": "Power", "level": home["levels"][grade]})["token"]
    head_end, crew = enrol("head-end", 1), enrol("crew", 2)
    if a.cap:
        subprocess.run([a.program, "partner", "cap", partner["folder"], "home", a.cap], check=True, stdout=subprocess.DEVNULL)
        time.sleep(3)
    fault("cut")


    total, reasons = a.meters * a.rounds, {}
    with concurrent.futures.ProcessPoolExecutor(a.senders, mp_context=__import__("multiprocessing").get_context("fork")) as senders:
        began, spent = time.time(), cpu("home")
        for turn in range(a.rounds):
            profiled("home", f"save{turn}")
            for retries in senders.map(send, [(home["urls"], head_end, turn, at) for at in range(0, a.meters, 5000)]):
                for why in retries:
                    reasons[why] = reasons.get(why, 0) + 1
            print(f"round {turn} ends at {time.time() - began:.0f} s", flush=True)
    took = time.time() - began
    print(f"saved {total} at {total / took:.0f} a second, {(cpu('home') - spent) / total * 1e6:.0f} core-µs each, peak {peak('home')} MiB; retries {reasons}", flush=True)
    began = time.time()
    ours = ask(home, "/v1/status")
    print(f"home's status took {time.time() - began:.1f} s", flush=True)

    mark, waits, merging = datetime.datetime.fromisoformat(ask(home, "/v1/time")["latest"].replace("Z", "+00:00")), [], True

    def closures():
        while merging:
            thing, sent = f"bridge/{len(waits)}", time.time()
            ask(home, "/v1/observations", {"boot": "b", "observations": [{"seq": len(waits) + 1, "thing": thing, "attribute": "status", "value": "closed"}]}, crew)
            while call(partner["urls"][0], partner["token"], f"/v1/fact?thing={thing}&attribute=status")[0] != 200 and time.time() - sent < 60:
                time.sleep(0.05)
            waits.append(time.time() - sent)
            time.sleep(0.5)

    profiled("partner", "merge")
    began, spent = time.time(), cpu("partner")
    fault("heal")
    (reporter := threading.Thread(target=closures, daemon=True)).start()
    while True:
        node = ask(partner, "/v1/node")["store"]
        if (point := node["imports"].get("home", {}).get("as_of")) and datetime.datetime.fromisoformat(point.replace("Z", "+00:00")) >= mark:
            break
        if os.environ.get("VERBOSE") and int(4 * (time.time() - began)) % 20 == 0:
            print(f"{time.time() - began:.0f} s: {node['imported']} imported, {node['summary_bytes']} bytes of summary, {[x['kind'] for x in node['alarms']]}", flush=True)
        if time.time() - began > a.patience:
            sys.exit(f"the partner has imported {node['imported']}, with {node['alarms']}")
        time.sleep(0.25)
    imported = time.time() - began
    ask(partner, "/v1/status")
    merged, merging = time.time() - began, False
    reporter.join()
    print(f"imported in {imported:.0f} s, judged by {merged:.0f} s, {(cpu('partner') - spent) / total * 1e6:.0f} core-µs each, peak {peak('partner')} MiB")
    print(f"{len(waits)} closures: first {waits[0]:.1f} s, median {sorted(waits)[len(waits) // 2]:.2f} s, slowest after the first {max(waits[1:] or [0]):.1f} s, {sum(w > 2 for w in waits)} over 2 s")
    time.sleep(3)
    ours, theirs = ask(home, "/v1/status"), ask(partner, "/v1/status")
    same = ours["picture_digest"] == theirs["picture_digest"] and ours["observations"]["home"] == theirs["observations"]["home"] == total + len(waits)
    print("counts and digests agree" if same else f"WRONG: {ours['observations']}, {theirs['observations']}")
    sys.exit(not same)
finally:
    os.killpg(lab.pid, signal.SIGKILL)
    lab.wait()
    shutil.rmtree(folder, ignore_errors=True)
