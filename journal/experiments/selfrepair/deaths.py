#!/usr/bin/env python3
"""Kills stores of a real network for good, one at a time, under writes and reads, beside a partner on another release.

    deaths.py PROGRAM PARTNERS_PROGRAM STORES DEATHS

The first three to die are all that the partner knows to hold partition 0. It uses loopback ports from 20000.
"""
import http.client, json, os, random, re, shutil, subprocess, sys, tempfile, threading, time

programs = {"norvale": sys.argv[1], "tessaly": sys.argv[2]}
sizes, deaths = {"norvale": int(sys.argv[3]), "tessaly": 3}, int(sys.argv[4])
bases, LINK = {"norvale": 20000, "tessaly": 22000}, "127.0.0.1:24000"
running, saved, slowest, failures = {}, dict.fromkeys(sizes, 0), {"write": 0, "read": 0}, []
stopping = threading.Event()


def run(network, *args):
    done = subprocess.run([programs[network], *args], capture_output=True, text=True)
    assert done.returncode == 0, (args, done.stderr)
    return done.stdout


def live(network):
    return [i for i in range(sizes[network]) if (network, f"s{i:03}") in running]


def call(network, path, body=None, token=None):
    """Tries one live store after another for 10 s, as a client would."""
    token, began = token or open(f"{network}/operator.token").read().strip(), time.time()
    while True:
        try:
            c = http.client.HTTPConnection("127.0.0.1", bases[network] + random.choice(live(network)), timeout=10)
            c.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
            r = c.getresponse()
            answer = json.loads(r.read())
            if r.status < 300 and all("id" in result for result in answer.get("results", [])):
                return answer
        except (OSError, http.client.HTTPException) as e:
            answer = e
        if time.time() - began > 10:
            raise RuntimeError(f"{network} {path}: {str(answer)[:300]}")
        time.sleep(0.05)


def until(what, check, limit=180):
    began, why = time.time(), None
    while time.time() - began < limit:
        try:
            if check():
                return time.time() - began
        except RuntimeError as e:
            why = e
        time.sleep(0.5)
    sys.exit(f"never {what}: {why} {call('norvale', '/v1/health')['steps']}")


def found(network):
    text = "".join(f'[[store]]\nname="s{i:03}"\nzone="z{i % 3}"\naddress="127.0.0.1:{bases[network] + 1000 + i}"\nurl="http://127.0.0.1:{bases[network] + i}"\n' for i in range(sizes[network]))
    text += f'[[gateway]]\nname="g"\naddress="127.0.0.1:{bases[network] + 999}"\n'
    text += f'link="{LINK}"\n' if network == "norvale" else f'partner=[{{network="norvale",address="{LINK}"}}]\n'
    open("nodes.toml", "w").write(text)
    run(network, "found", network, "nodes.toml")


def start(network, node):
    running[network, node] = subprocess.Popen([programs[network], "serve", f"{network}/nodes/{node}"], stderr=open(f"{network}-{node}.log", "a"), env={**os.environ, "GOMAXPROCS": "1"})


def kill(network, node):
    process = running.pop((network, node))
    process.kill()
    process.wait()


def report(network, token, count):
    now, first = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), saved[network] + 1
    rows = [{"seq": seq, "thing": f"road/{seq % 20000}", "attribute": "status", "value": "closed", "observed_at": now} for seq in range(first, first + count)]
    call(network, "/v1/observations", {"boot": "b", "sent_at": now, "observations": rows}, token)
    saved[network] += count


def traffic(network, token):
    while not stopping.wait(0.05):
        for kind, act in ("write", lambda: report(network, token, 3)), ("read", lambda: call(network, f"/v1/fact?attribute=status&thing=road/{random.randrange(20000)}")):
            began = time.time()
            try:
                act()
            except RuntimeError as e:
                failures.append(e)
            slowest[kind] = max(slowest[kind], time.time() - began)


def agreed():
    a, b = (call(network, "/v1/status") for network in sizes)
    return a["observations"] == b["observations"] == saved and a["holdings_digest"] == b["holdings_digest"]


def whole():
    h = call("norvale", "/v1/health")
    return h["partitions"]["whole"] == 256 and h["map"]["settled"] and sum(n["role"] == "store" and n["state"] == "up" for n in h["nodes"]) == len(live("norvale"))


def main():
    for network in sizes:
        found(network)
    open("treaty.toml", "w").write(run("tessaly", "treaty", "draft", "tessaly", "norvale/root.pub", "--offline"))
    run("tessaly", "treaty", "sign", "tessaly", "treaty.toml", "--offline")
    run("norvale", "treaty", "sign", "norvale", "treaty.toml", "--with", "tessaly/tessaly.public", "--offline")
    run("tessaly", "treaty", "adopt", "tessaly", "norvale/norvale.public", "--offline")
    for network in sizes:
        for node in os.listdir(f"{network}/nodes"):
            if node != "g":
                run(network, "provision", f"{network}/nodes/{node}")
            if node != "g" and network == "norvale":
                open(f"norvale/nodes/{node}/node.toml", "a").write('repair_after = "5s"\n')
    for network in sizes:
        for node in os.listdir(f"{network}/nodes"):
            start(network, node)
    threads = []
    for network, level in ("norvale", "officer"), ("tessaly", "lineworker"):
        until("started", lambda: call(network, "/v1/status"))
        token = call(network, "/v1/sources", {"name": "crew", "authority": "Roads", "level": level})["token"]
        for _ in range(100):
            report(network, token, 1000)
        threads.append(threading.Thread(target=traffic, args=(network, token), daemon=True))
    until("agreed", agreed)
    for t in threads:
        t.start()
    doomed = json.loads(re.search(r'"partitions":\[(\[[0-9,]+\])', open("norvale/norvale.public").read() + open("norvale/nodes/s000/documents").read()).group(1))
    doomed += random.sample([i for i in live("norvale") if i not in doomed], deaths - len(doomed))
    for i in doomed:
        kill("norvale", f"s{i:03}")
        shutil.rmtree(f"norvale/nodes/s{i:03}/data")
        took = until("repaired", whole)
        most = max(n["replicas"] for n in call("norvale", "/v1/health")["nodes"])
        print(f"s{i:03}: three copies again after {took:.1f} s; the fullest store has {most} replicas; slowest write {slowest['write']:.2f} s, read {slowest['read']:.2f} s", flush=True)
        slowest.update(write=0, read=0)
    stopping.set()
    for t in threads:
        t.join()
    print(f"both hold {saved} after {until('agreed', agreed):.1f} s; {len(failures)} calls failed {failures[:1]}")
    print("the partner's alarms:", call("tessaly", "/v1/alarms"))
    print(run("norvale", "node", "drain", "norvale", f"s{doomed[0]:03}").strip())
    until("on the operator's map", lambda: call("norvale", "/v1/health")["map"] == {"version": 2, "repair": 0, "settled": True} and whole() and agreed())
    print("the operator's map has settled, with every partition whole")


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    try:
        main()
    finally:
        for node in list(running):
            kill(*node)
