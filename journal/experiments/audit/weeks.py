#!/usr/bin/env python3
"""Passes half a year in the networks of `entente up`, under faults, and checks what lapses. Then it checks that warnings pass a full store and a full account.

Give it the program, an empty folder and a seed. With --doctor, it lies about the answers, and exits 1 unless every check then fails.
"""
import collections
import http.client
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
import urllib.parse

binary, lab, seed = sys.argv[1:4]
r, numbers, counts, failed = random.Random(seed), itertools.count(1), collections.Counter(), collections.Counter()
lying, away, WEEK = "--doctor" in sys.argv, [], 7 * 24


def need(promise, holds, *more):
    counts[promise] += 1
    failed[promise] += not holds
    holds or lying or failed[promise] > 3 or print(promise, str(more)[:1500], flush=True)


def send(net, path, body=None, token=None, at=None, **query):
    link = http.client.HTTPConnection((at or random.choice([u for u in nets[net]["urls"] if u not in away]))[7:], timeout=30)
    try:
        link.request("POST" if body else "GET", f"{path}?{urllib.parse.urlencode(query)}", body if isinstance(body, str) else body and json.dumps(body),
                     {"Authorization": "Bearer " + (token or nets[net]["operator_token"]), "Content-Type": "application/json"})
        reply = link.getresponse()
        return reply.status, json.loads(reply.read())
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        link.close()


def until(what, holds, seconds=120):
    end = time.time() + seconds
    while not (held := holds()):
        assert time.time() < end, what
        time.sleep(0.2)
    return held


def ask(*words, **more):
    def answered():
        status, answer = send(*words, **more)
        return status in (200, 404) and not any(x.get("retry") for x in answer.get("results", ())) and [answer]
    return until(words[:2], answered)[0]


def fault(*words):
    subprocess.run([binary, "fault", "--dir", lab, *words], check=True, capture_output=True)


def enrol(net, name, level=-2):
    return ask(net, "/v1/sources", {"name": name, "authority": net, "level": nets[net]["levels"][level]})["token"]


def batch(net, rows):
    return {"boot": "b", "time_token": ask(net, "/v1/time")["token"], "observations": [{"seq": next(numbers), "attribute": "status", **row} for row in rows]}


def settle():
    since = {net: ask(net, "/v1/time")["latest"] for net in nets}
    until("caught up", lambda: all((p["as_of"] or "") > since[origin] for net in nets for origin, p in ask(net, "/v1/status")["imports"].items()))


def judge(net, thing, said, hour):
    """Each report is (hour, network, level, source, value, id), and the hours of two are equal or at least a day apart."""
    f = ask(net, "/v1/fact", thing=thing, attribute="status", limit=1000)
    history = ask(net, "/v1/history", thing=thing, attribute="status", limit=1000)["observations"]
    roles = {i["id"]: i["role"] for i in f["inputs"]}
    if lying:
        f, history, roles = {**f, "hazard": False, "rank": 0, "rule": net}, history[1:], {x[5]: "supports" for x in said if x[0] < WEEK}
    need("the history has every report", {o["id"] for o in history} == {x[5] for x in said}, net, thing)
    for x in said:
        later = lambda hours: [y for y in said if y[0] > x[0] + hours]
        followed = lambda hours: (sources := {y[3] for y in later(hours) if y[1:3] == x[1:3]}) and (x[3] in sources or len(sources) >= 3)
        last_word = not any(y[1:4] == x[1:4] for y in later(0))
        if followed(5 * WEEK + 1):
            need("a report that is followed after five weeks has lapsed", roles.get(x[5], "lapsed") == "lapsed", net, thing, hour, x, said, roles)
        elif last_word and not followed(4 * WEEK - 1):
            need("a last word that nothing follows after four weeks has not", roles.get(x[5], "lapsed") != "lapsed", net, thing, hour, x, said, roles)
        if last_word and x[4] == "closed" and not any(y[4] != "closed" and y[2] >= x[2] for y in later(0)):
            need("a closure that nobody has answered stands or is queued", f.get("hazard") or f.get("rank"), net, thing, hour, x, said, f)
    return f["status"], f["value"], f["rule"], f.get("reasons"), f["inputs_digest"]


def lapsing():
    sources = {(net, level, f"s{-level}-{i}"): enrol(net, f"s{-level}-{i}", level) for net in nets for level in (-1, -2) for i in range(4)}
    things, hour = collections.defaultdict(list), 0
    fault("advance", "24h")
    for _ in range(14):
        net, i, cut = r.choice([*nets]), r.randrange(3), r.random() < 0.4
        store, away[:] = f"{net}-store-{i + 1}", [nets[net]["urls"][i]]
        begin, end = r.choice([("kill", "start"), ("pause", "resume")])
        fault(begin, store), cut and fault("cut")
        for _ in range(2):
            for who in r.sample([*sources], 7):
                rows = [{"thing": f"bridge/{i}", "value": r.choice(["open", "open", "closed"])} for i in range(60) if r.random() < 0.6 / (1 + i / 6) and (i % 3 or who[:2] == ("norvale", -2))]
                for row, result in zip(rows, ask(who[0], "/v1/observations", batch(who[0], rows), sources[who])["results"] if rows else ()):
                    things[row["thing"]].append((hour, *who, row["value"], result["id"]))
            hour += (step := 24 * r.choice([1, 3, 7, 15]))
            fault("advance", f"{step}h")
        fault(end, store), away.clear(), cut and fault("heal"), settle()
        for thing, said in things.items():
            verdicts = [judge(net, thing, said, hour) for net in nets]
            need("both networks give one verdict", verdicts[0] == verdicts[1], thing, verdicts)


def full_store():
    url, stop, refused, crew = nets["norvale"]["urls"][0], threading.Event(), [], enrol("norvale", "crew")

    def flood(i, token):
        while not stop.is_set():
            rows = [{"thing": f"gauge/{i}-{random.randrange(500)}", "attribute": "water_depth_cm", "value": 1} for _ in range(3000 if i % 2 else 40)]
            send("norvale", "/v1/observations", batch("norvale", rows), token, url)[0] == 429 and refused.append(time.time())
    threads = [threading.Thread(target=flood, args=(i, enrol("norvale", f"flood-{i}"))) for i in range(120)]
    for thread in threads:
        thread.start()
    for _ in range(40):
        body = batch("norvale", [{"thing": f"road/{next(numbers)}", "value": "closed", "note": "x" * 2000}])
        t0, (status, answer) = time.time(), send("norvale", "/v1/observations", body, crew, url)
        time.sleep(0.25)
        if any(t0 - 1 < t for t in refused):
            need("a store that refuses routine batches takes a warning", status != 429 and not lying, answer)
    stop.set()
    for thread in threads:
        thread.join()
    settle()


def full_account():
    subprocess.run([binary, "partner", "limit", nets["tessaly"]["folder"], "norvale", "--gib", "0.00001", "--url", ",".join(nets["tessaly"]["urls"])], check=True, capture_output=True)
    crew = enrol("norvale", "late")
    for i in range(6):
        ask("norvale", "/v1/observations", batch("norvale", [{"thing": f"road/routine-{i}-{j}", "value": "open"} for j in range(500)]), crew)
        ask("norvale", "/v1/observations", batch("norvale", [{"thing": f"road/warning-{i}", "value": "closed"}]), crew)
        time.sleep(3)
    time.sleep(10)
    shown = lambda text: ask("tessaly", "/v1/facts", text=text, limit=1)["total"]
    need("a full account holds routine reports up", shown("routine") < 3000 and not lying)
    need("warnings pass a full account", shown("warning") == 6 and not lying, shown("warning"))


up = subprocess.Popen([binary, "up", "--dir", lab, "--empty", "--gateways", "1", "--memory", "512MiB"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    until("the networks start", lambda: os.path.exists(lab + "/cluster.json"))
    with open(lab + "/cluster.json") as file:
        nets = json.load(file)["networks"]
    lapsing(), full_store(), full_account()
finally:
    up.terminate()
    up.wait()
    for promise, count in counts.items():
        print(f"{promise}: {failed[promise]} of {count} fail")
sys.exit(not all(failed.values()) if lying else any(failed.values()))
