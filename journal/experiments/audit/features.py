#!/usr/bin/env python3
"""Uses what release 0.5.0 added while nodes fail, and records every call for features_check.py.

It needs root, unshare, ip, nft, duckdb and Python's cryptography.
"""
import argparse
import contextlib
import csv
import io
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import types

import outside
from world import Client, Line, Net, Record, World, now, together

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binary")
parser.add_argument("next", help="what next_release.py built")
parser.add_argument("record")
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--hub", action="store_true", help="link the others only through the first network")
args = parser.parse_args()
if not os.environ.get("AUDIT_INSIDE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "AUDIT_INSIDE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
record, stop, children, tokens = Record(args.record), threading.Event(), [], []
world = World(os.path.abspath(args.binary), tempfile.mkdtemp(prefix="features-"), record, args.seed)
norvale, tessaly, ostia = FOUNDERS = tuple(world.nets)
if args.hub:
    world.lines = [line for line in world.lines if norvale in line.ends]
out, numbers, turns = outside.Outside(record), itertools.count(1), {net: threading.Lock() for net in FOUNDERS}
WHOLES = {f"road/whole-{i}": [f"road/part-{i}-{j}" for j in range(2)] for i in range(6)}
READINGS, STEADY = 12000, [f"feed-steady-{i}" for i in range(12)]
THINGS = [*WHOLES, *sum(WHOLES.values(), []), *(f"{kind}/{net.name}-{i}" for kind in ("bridge", "spillway") for net in FOUNDERS for i in range(3)), "bridge/gulf-0"]


def command(net, *words, **more):
    t0, done = now(), world.run(*words, net=net)
    record.add("command", t0=t0, net=net.name, words=words, ok=not done.returncode, said=(done.stdout + done.stderr)[-1500:], **more)
    return not done.returncode


def insist(net, *words, **more):
    return world.wait(f"{net.name} {words[:2]} works", lambda: command(net, *words, **more))


def write(name, text):
    with open(path := f"{world.folder}/{name}", "w") as f:
        f.write(text)
    return path


def enrol(net, name, **more):
    me = net.enrol(name, **more)
    tokens.append(me.token)
    return me


def report(me, *rows):
    rows = [{"seq": next(numbers), "attribute": "status", "note": "note-of-a-report", "location": {"type": "Point", "coordinates": [5, 50]}, **row} for row in rows]
    return me.insist("/v1/observations", {"boot": "b", "time_token": me.insist("/v1/time")["token"], "observations": rows})


def every(me, low, high):
    while not stop.wait(me.random.uniform(low, high)):
        yield me.random


def flipper(me, things):
    """The only source of its things."""
    for r in every(me, 0.2, 1.2):
        report(me, {"thing": r.choice(things), "value": r.choice(["open", "open", "closed"])})


def meters(early, late):
    """One network calls each meter open, and then another calls it closed."""
    for i, _ in enumerate(every(early, 1, 2)):
        THINGS.append(thing := f"meter/{i}")
        report(early, {"thing": thing, "value": "open"})
        report(late, {"thing": thing, "value": "closed"})


def keeper(me):
    for i, _ in enumerate(every(me, 1, 4)):
        report(me, {"thing": f"bridge/hush-{i}", "value": "closed", "home_only": True}, {"thing": f"depot/hush-{i}", "value": "closed"})


def early_citer(desk, scout):
    """Ends its own all-clear with a closure that cites a report, which comes later and is home-only."""
    cited = []
    for i, _ in enumerate(every(desk, 1, 2)):
        THINGS.append(f"bridge/early-{i}")
        report(desk, {"thing": f"bridge/early-{i}", "value": "open"})
        if i >= 6:
            cited.append(next(numbers))
            report(desk, {"thing": f"bridge/early-{i - 6}", "value": "closed", "cites": {"network": scout.net.name, "source": scout.name, "boot": "b", "seq": cited[-1]}})
        if len(cited) > 1:
            report(scout, {"seq": cited.pop(0), "thing": f"bridge/hush-cited-{i}", "value": "closed", "home_only": True})


def finder(me):
    """Sends what the phone does for something new."""
    for r in every(me, 8, 16):
        thing, place = f"line/new-{r.getrandbits(60):015x}", {"type": "Point", "coordinates": [7 + r.random() / 1e5, 51]}
        report(me, {"thing": thing, "value": "down", "location": place}, {"thing": thing, "attribute": "name", "value": "wire down", "location": place})


def linker(me):
    for whole, parts in WHOLES.items():
        me.insist("/v1/same", {"say": "part", "pairs": [[part, whole] for part in parts]})
        whole > "road/whole-1" and stop.wait(args.seconds / 8)


def reader(net):
    me, web = net.reader("reader"), enrol(net, "web", role="map")
    nobody = Client(net, "web", "")
    for r in every(me, 0, 0.15):
        luck = r.random()
        if luck < 0.8:
            me.soon("/v1/fact", thing=r.choice(r.choice([THINGS, THINGS[-24:]])), attribute="status", patience=0.3)
        elif luck < 0.88:
            me.soon("/v1/facts", limit=10000, kind="road,bridge,meter,spillway")
        elif luck < 0.91:
            me.soon("/v1/totals", kind="shelter", sum="capacity")
        elif luck < 0.94:
            me.soon(r.choice(["/v1/feeds", "/v1/time", "/v1/alarms"]))
        elif luck < 0.98:
            nobody.soon("/v1/map", token=web.token, tag="map")
        else:
            web.soon(r.choice(["/v1/facts", "/v1/export", "/ogc/collections/facts/items", "/v1/status", "/v1/places", "/v1/changes"]), tag="forbidden")
            nobody.soon(r.choice(["/v1/map", "/v1/facts"]), token=net.operator.token, tag="forbidden")


def use_until_ended(me, seconds, t0, t1):
    tokens.append(me.token)
    record.add("token", net=me.net.name, who=me.name, t0=t0, issued=t1, seconds=seconds)
    for _ in every(me, 0.1, 0.6):
        me.soon("/v1/time", tag="expiring", patience=0.3)
        if now() > t1 + seconds + 12:
            break


def short_tokens(net):
    for i in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        t0, me = now(), net.enrol(f"temp-{i}", lasts_seconds=8)
        use_until_ended(me, 8, t0, now())


def people():
    me, back = Client(norvale, "browser", ""), "http://127.0.0.1:7399/"
    for i, r in enumerate(every(me, 0.5, 2)):
        groups, flaw = r.choice([["duty"], ["staff"], ["staff", "duty"], ["visitors"]]), r.choice([""] * 6 + ["audience", "nonce", "issuer", "key"])
        out.provider_up = r.random() < 0.85
        status, started = me.soon("/v1/sign-on/start", {"redirect_uri": back})
        if status != 200:
            continue
        out.sign_in(code := f"code-of-a-sign-in-{i}", started["url"], f"person-{i}", groups, flaw)
        t0, (status, answer) = now(), me.call("/v1/sign-on/finish", {"code": code, "redirect_uri": back, "verifier": started["verifier"]}, tag=[groups, flaw])
        if status == 200:
            person = Client(norvale, answer["name"], answer["token"])
            person.soon("/v1/me", tag=groups)
            if r.random() < 0.3:
                norvale.operator.insist("/v1/retirements", {"name": person.name})
            world.spawn(use_until_ended, person, 60, t0, now())


def child(*words, net, token, group=None):
    env = {**os.environ, "GOMAXPROCS": "2", "ENTENTE_URL": ",".join(s.url for s in net.stores), "ENTENTE_TOKEN": token, "XDG_CACHE_HOME": world.folder}
    with open(f"{world.folder}/children.log", "a") as log:
        children.append(subprocess.Popen([world.binary, *words], env=env, stdin=subprocess.PIPE, stdout=log, stderr=log, group=group, text=True))
    return children[-1]


def publisher(me):
    mapping = write("roads.toml", 'format = 1\nfeed = "county-roads"\nissuer = "self"\nmissing = "gone"\n[thing]\nprefix = "road/"\nid = "id"\n'
                    '[time]\nzone = "UTC"\naccuracy = "1s"\n[[attribute]]\nname = "status"\ncolumn = "state"\nvalues = { closed = "closed" }\n')
    out.roads, out.published = STEADY, now()
    child("import", "--mapping", mapping, "--watch", outside.URL + "/roads.csv", "--every", "2s", "--whole", net=norvale, token=me.token)
    for r in every(me, 4, 9):
        if r.random() < 0.4:
            t0, out.trouble = now(), r.choice(["error", "cut", "moved", "page"])
            stop.wait(r.choice([5, 30]))
            record.add("trouble", t0=t0)
        out.roads, out.published, out.trouble = [f"feed-{i}" for i in range(6) if r.random() < 0.5] + STEADY, now(), ""


def agent():
    """Its token expires while a long outbox waits, with a closure last."""
    state = ["--state", world.folder + "/agent"]
    run = lambda *words, token="", text="": child("field", *words, *state, net=ostia, token=token, group=6000).communicate(text) and children[-1]
    with turns[ostia]:
        run("enrol", token=ostia.enrol("agent", lasts_seconds=5).token)
        time.sleep(7)
    rows = [{"thing": f"gauge/{i}", "attribute": "water_depth_cm", "value": 1} for i in range(READINGS)] + [{"thing": "bridge/agent", "attribute": "status", "value": "closed"}]
    run("pipe", "--wait", "1s", text="".join(json.dumps(row) + "\n" for row in rows))
    with turns[ostia]:
        gauges = lambda: ostia.operator.peek("/v1/facts", kind="gauge", limit=1)[1].get("total")
        early, end = gauges(), now() + 60
        run("enrol", token=enrol(ostia, "agent", request="another" * 8).token)
        child("field", "run", *state, net=ostia, token="")
        while not (first := gauges()) and now() < end:
            time.sleep(0.005)
        record.add("outbox", rows=len(rows), early=early, first=first, closed=ostia.operator.insist("/v1/facts", thing="bridge/agent", tag="outbox")["total"])


def decliner():
    r = random.Random(f"{args.seed} decline")
    while not stop.wait(r.uniform(4, 12)):
        insist(ostia, "share", "decline", ostia.folder, "--kind", "meter")
        stop.wait(r.uniform(5, 15))
        insist(ostia, "share", "accept", ostia.folder, "--kind", "meter")


def incident(net):
    file, t0, private = f"{world.folder}/{net.name}.zip", now(), next(numbers) % 2
    if command(net, "record", file, "--from", "2020-01-01T00:00:00Z", *["--home-only"] * private):
        with open(net.folder + "/root.pub") as f:
            command(net, "verify", file, "--root", f.read().strip())
        shutil.unpack_archive(file, file + ".d", "zip")
        query = f"select id, thing, value, network from '{file}.d/reports/*.parquet'"
        rows = subprocess.run(["duckdb", "-json", "-c", query], capture_output=True, text=True, check=True).stdout
        record.add("record", t0=t0, net=net.name, home_only=private, rows=json.loads(rows))
        shutil.rmtree(file + ".d")
        os.remove(file)


def archivist(chain):
    r = random.Random(f"{args.seed} archive")
    while not stop.wait(r.uniform(5, 12)):
        incident(r.choice(FOUNDERS))
        if command(ostia, "backup", file := f"{world.folder}/backup-{next(numbers)}", *["--after", *chain[-1:]] * bool(chain)):
            chain.append(file)
            command(ostia, "verify", file, "--keys", ostia.folder)


def upgrader():
    """Takes each node to the next release between other faults, and one of them back again."""
    def swap(node, binary):
        with turns[tessaly]:
            t0 = now()
            node.stop()
            node.net = types.SimpleNamespace(binary=os.path.abspath(binary))
            node.start()
            tessaly.whole()
            record.add("swap", t0=t0, node=node.name)
        time.sleep(1)
    nodes = tessaly.stores + tessaly.gateways
    swap(nodes[0], args.next), swap(nodes[1], args.next), swap(nodes[0], args.binary)
    tessaly.binary = os.path.abspath(args.next)
    command(tessaly, "upgrade", "finish", tessaly.folder, early=True)
    for node in nodes[2:] + nodes[:1]:
        swap(node, args.next)
    insist(tessaly, "upgrade", "finish", tessaly.folder)


def newcomer(treaty):
    stop.wait(args.seconds * random.Random(args.seed).uniform(0.2, 0.5))
    gulf = Net(world, "gulf", 1)
    world.lines += [Line(gulf, norvale, g, 9500 + g) for g in range(2)]
    gulf.found("")
    world.must("treaty", "join", gulf.folder, treaty, "--level", "crew=trained", "--level", "caller=unverified", "--offline")
    insist(norvale, "treaty", "admit", norvale.folder, gulf.folder + "/gulf.public")
    insist(tessaly, "treaty", "admit", tessaly.folder, "gulf")
    world.must("treaty", "adopt", gulf.folder, tessaly.folder + "/tessaly.public", "--offline")
    world.must("provision", gulf.stores[0].folder)
    for node in gulf.stores + gulf.gateways:
        node.start()
    gulf.whole()
    world.nets.append(gulf)
    threads = [world.spawn(reader, gulf), world.spawn(flipper, crew := enrol(gulf, "crew", level="crew"), ["bridge/gulf-0"])]
    while not stop.wait(10):
        inputs = gulf.operator.insist("/v1/fact", thing="bridge/pinned-0", attribute="status").get("inputs", [])
        inputs and crew.soon("/v1/rulings", {"thing": "bridge/pinned-0", "attribute": "status", "value": "open", "reason": "a guess", "weighed": [i["id"] for i in inputs]}, tag="forbidden")
    for thread in threads:
        thread.join()


def harm(net):
    r = random.Random(f"{args.seed} {net.name}")
    while not stop.wait(r.uniform(2, 7)):
        with turns[net]:
            a, b = r.sample(net.stores, 2)
            kinds = {"kill": [a.dead()], "pause": [a.paused()], "isolate": [world.cut([a], net.stores + net.gateways)], "gateway": [r.choice(net.gateways).dead()],
                     "empty": [a.dead(wiped=True)], "power": [n.dead() for n in net.stores + net.gateways], "two": [a.dead(), b.paused()]}
            kind, t0 = r.choice([*kinds, "kill", "pause", "isolate"]), now()
            with together(kinds[kind]):
                stop.wait(r.choice([0.2, 1, 3, 6]))
            net.whole()
            world.wait("every partition is whole", lambda: net.operator.peek("/v1/health")[1].get("partitions", {}).get("whole") == 256)
            record.add("fault", t0=t0, net=net.name, kind=kind, store=a.name, majority=kind not in ("power", "two"))


def weather():
    r = random.Random(f"{args.seed} weather")
    while not stop.wait(r.uniform(8, 18)):
        net, t0 = r.choice([tessaly, ostia, ostia]), now()
        with together(line.down() for line in net.lines()):
            stop.wait(r.choice([3, 10, 32]))
        record.add("cut", t0=t0, net=net.name)


def prepare():
    world.start()
    text = world.must("treaty", "draft", norvale.folder, net=norvale).replace("\nurgent = ", '\noptional = ["meter"]\nurgent = ')
    treaty = write("second.toml", text + '\n[admission]\nregistrars = ["norvale", "tessaly"]\nneeds = 2\nhighest_class = "trained"\n')
    for net in FOUNDERS:
        insist(net, "treaty", "sign", net.folder, treaty)
    world.wait("the treaty is in force", lambda: all(n.operator.peek("/v1/treaty")[1].get("version") == 2 for n in FOUNDERS))
    insist(norvale, "share", "set", norvale.folder, "--kind", "depot", "--with", "nobody")
    insist(norvale, "sign-on", "set", norvale.folder, write("sign-on.toml", f'issuer = "{outside.URL}"\nclient_id = "entente"\nclient_secret = "{outside.CLIENT_SECRET}"\nshift = "1m"\n'
           '[[group]]\nname = "duty"\nrole = "officer"\nauthority = "EOC"\nlevel = "officer"\n[[group]]\nname = "staff"\nrole = "reader"\n'))
    for name, where in ("slack", [outside.URL + "/chat/slack", "--format", "slack"]), ("teams", [outside.URL + "/chat/teams", "--format", "teams"]), \
            ("mail", ["mailto:duty@norvale.example", "--from", "entente@norvale.example", "--smtp", outside.SMTP]):
        insist(norvale, "webhook", "add", name, *where, "--every", "2s", *["--on", "hazard", "--kind", "bridge,depot"] * (name != "teams"))
    for net, value in (norvale, "open"), (ostia, "closed"):
        report(enrol(net, "pin"), *({"thing": f"bridge/pinned-{i}", "value": value} for i in range(8)))
    THINGS.extend(f"bridge/pinned-{i}" for i in range(8))
    report(warden := enrol(norvale, "warden"), *({"thing": "shelter/" + name, "attribute": "capacity", "value": n} for name, n in [("school", 1000), ("gym", 10), ("hall", 200)]))
    warden.insist("/v1/same", {"say": "part", "pairs": [["shelter/gym", "shelter/school"], ["shelter/hall", "shelter/school"]]})
    settle()
    return treaty


def settle():
    def counts():
        answers = [n.operator.peek("/v1/status", at=s)[1] for n in world.nets for s in n.stores]
        return {json.dumps({k: v for k, v in a.get("observations", {}).items() if k != "norvale"}, sort_keys=True) for a in answers}, \
            min(p.get("as_of") or "" for a in answers for p in a.get("imports", {"": {}}).values()), any(a.get("not_held") for a in answers)
    since = max(n.operator.insist("/v1/time")["latest"] for n in world.nets)
    world.wait("every store has caught up", lambda: len((c := counts())[0]) == 1 and c[1] > since and not c[2])


def ending(chain):
    time.sleep(8)  # for the watcher's next poll
    world.wait("the outbox is empty", lambda: ostia.operator.peek("/v1/facts", kind="gauge", limit=1)[1].get("total") == READINGS)
    settle()
    time.sleep(5)  # for the last alerts
    record.add("calm", roads=out.roads, tokens=tokens + [n.operator.token for n in world.nets])
    for net in world.nets:
        net.operator.insist("/v1/observations", tag="final", patience=40)
        net.operator.insist("/v1/facts", tag="final", limit=10000, kind="road,bridge,meter,spillway,line", patience=40)
        net.operator.insist("/v1/alarms", tag="final")
        for store in net.stores:
            net.operator.insist("/v1/audit", at=store, tag="final", patience=40)
        incident(net)
    record.add("suggested", pairs=list(csv.DictReader(io.StringIO(world.must("same", "suggest", "--kind", "line", net=norvale)))))
    with together(line.down() for line in ostia.lines()):
        with together(node.dead(wiped=node in ostia.stores) for node in ostia.stores + ostia.gateways):
            pass
        insist(ostia, "sync", ostia.folder), insist(ostia, "restore", chain[-1], "--keys", ostia.folder)
        ostia.operator.insist("/v1/observations", tag="restored", patience=40)


def main():
    treaty, chain = prepare(), []
    work = [(flipper, enrol(tessaly, "wholes"), [*WHOLES]), (flipper, enrol(norvale, "parts"), [p[0] for p in WHOLES.values()]), (flipper, enrol(ostia, "parts"), [p[1] for p in WHOLES.values()]),
            (meters, enrol(ostia, "meters"), enrol(tessaly, "meters")), (keeper, enrol(norvale, "keeper")), (linker, enrol(norvale, "linker")), (publisher, enrol(norvale, "watcher")),
            (early_citer, enrol(ostia, "desk"), enrol(ostia, "scout")), (people,), (agent,), (decliner,), (archivist, chain), (upgrader,), (newcomer, treaty), (weather,)]
    for net in FOUNDERS:
        work += [(flipper, enrol(net, "crew"), [t for t in THINGS if net.name in t]), (finder, enrol(net, "phone", role="crew")), (reader, net), (short_tokens, net), (harm, net)]
    record.add("begin", seed=args.seed, hub=args.hub, wholes=WHOLES)
    threads = [world.spawn(*w) for w in work]
    time.sleep(args.seconds)
    stop.set()
    record.add("end")
    for thread in threads:
        thread.join(200)
    ending(chain)


try:
    main()
finally:
    stop.set()
    for process in children + [node.process for node in world.nodes if node.process]:
        with contextlib.suppress(OSError):
            process.kill()
    print("kept", world.folder) if os.environ.get("KEEP") else shutil.rmtree(world.folder, ignore_errors=True)
