#!/usr/bin/env python3
"""Upgrades three running networks by the changelog's steps, one at a time and under writes, and checks that nothing is lost.

Run it in a network namespace of its own, since its ports are fixed.
"""
import argparse
import itertools
import shutil
import sys
import tempfile
import threading
import time

from world import Client, Record, World, together

numbers, stop, saved, batches = itertools.count(1), threading.Event(), {}, []
KEPT = "network", "source", "authority", "level", "boot", "seq", "thing", "attribute", "value", "note", "home_only", "era", "earliest", "latest"


def need(holds, what):
    if not holds:
        sys.exit(f"BROKEN: {what}")


def enrol(net, name):
    level = net.operator.insist("/v1/treaty")["levels"][net.name][-2]["name"]
    return Client(net, name, net.operator.insist("/v1/sources", {"name": name, "authority": net.name + " office", "level": level}, patience=40)["token"])


def report(me, rows):
    rows = [{"seq": (n := next(numbers)), "attribute": "status", "note": f"report {n}", **row} for row in rows]
    batch = {"boot": "b1", "time_token": me.insist("/v1/time")["token"], "observations": rows}
    ids = [result["id"] for result in me.insist("/v1/observations", batch, patience=10)["results"]]
    saved.update({id: {**row, "network": me.net.name, "source": me.name} for id, row in zip(ids, rows)})
    batches.append((me, batch, ids))
    return ids


def some_rows(r, count):
    return [{"thing": f"clinic/{r.randrange(50)}", "value": "closed", "home_only": True} if r.random() < 0.1 else
            {"thing": f"{r.choice(['road', 'bridge'])}/{int(r.paretovariate(0.3)) % 2000}", "value": r.choice(["open", "open", "closed"])} for _ in range(count)]


def writer(me):
    while not stop.wait(0.1):
        report(me, some_rows(me.random, me.random.choice([1, 1, 3, 20])))


def held(net, **query):
    return net.operator.insist("/v1/observations", patience=45, **query).get("observations", [])


def crosses(origin, reader, how, carry=lambda: None):
    thing = f"ford/{next(numbers)}"
    ids = report(origin.probe, [{"thing": thing, "value": "closed"}])
    carry()
    what = f"{how} from {origin.name} to {reader.name}"
    need(origin.world.wait(what, lambda: [row["id"] for row in held(reader, thing=thing)] == ids, 90), what)
    need(reader.operator.insist("/v1/fact", thing=thing, attribute="status")["value"] == "closed", f"the verdict after {what}")


def try_every_way(w):
    def drive(a, b):
        file = f"{w.folder}/drive-{next(numbers)}"
        w.must("carry", "export", b.name, file, net=a)
        w.must("carry", "import", file, net=b)

    def point_moves(a, b):
        present = a.operator.insist("/v1/time")

        def passed():
            point = b.operator.insist("/v1/status", patience=10)["imports"][a.name]
            return point.get("era") == present["era"] and (point["as_of"] or "") > present["latest"]
        need(w.wait("an import point moves", passed, 90), f"{b.name}'s import point for {a.name} moves")
    for a, b in itertools.combinations(w.nets, 2):
        for how, cut in ("a link", set(w.lines) - set(a.lines(b))), ("a relay", a.lines(b)):
            with together(line.down() for line in cut):
                for ends in (a, b), (b, a):
                    crosses(*ends, how)
                    point_moves(*ends)
    with together(line.down() for line in w.lines):
        for a, b in itertools.permutations(w.nets, 2):
            crosses(a, b, "a drive", lambda: drive(a, b))


def furnish(net):
    """Gives a network of the old release a history, a ruling, a revoked source, and an agent whose report still waits."""
    w, net.probe, net.rogue = net.world, enrol(net, "probe"), enrol(net, "rogue")
    report(net.probe, some_rows(net.probe.random, 10000) + [{"thing": f"ferry/{net.name}", "value": "open"}])
    report(net.rogue, [{"thing": f"dam/{net.name}", "value": "open"}])
    w.must("source", "revoke", "rogue", net=net)
    level = net.operator.insist("/v1/treaty")["levels"][net.name][-1]["name"]
    chief = w.must("source", "enrol", "chief", "--authority", "Command", "--level", level, net=net).strip()
    w.must("rule", f"ferry/{net.name}", "status", "closed", "--reason", "inspected", "--token", chief, net=net)
    w.must("field", "enrol", "--state", net.folder + "-agent", "--token", enrol(net, "agent").token, net=net)


def upgrade(net, binary):
    w, nodes = net.world, net.stores + net.gateways
    before = held(net)
    w.must("sync", net.folder, net=net)
    shutil.copytree(net.folder, net.folder + "-copy", ignore=shutil.ignore_patterns("data"))
    w.must("backup", net.folder + ".backup", net=net)
    for node in nodes:
        node.stop()
    w.run("field", "report", f"ford/agent-{net.name}", "status", "closed", "--state", net.folder + "-agent", "--wait", "1ms", net=net)
    net.binary = binary
    for node in nodes:
        node.start()
    need(net.whole(), f"{net.name} starts")
    after = {row["id"]: row for row in held(net)}
    for row in before:
        need(all(row.get(k) == after.get(row["id"], {}).get(k) for k in KEPT), f"{row} became {after.get(row['id'])}")
    w.must("verify", net.folder + ".backup", net=net)
    w.must("field", "report", f"ford/later-{net.name}", "status", "closed", "--state", net.folder + "-agent", "--wait", "60s", net=net)
    w.must("held-back", "list", net=net)
    w.must("rotate", net.folder, "--recovery-key", net.folder + ".recovery", net=net)
    with open(net.folder + "/operator.token") as f:
        net.operator.token = f.read().strip()
    w.must("sync", net.folder, net=net)


def sign_anew(w):
    first, file = w.nets[0], w.folder + "/second.toml"
    with open(file, "w") as f:
        f.write(w.must("treaty", "draft", first.folder, net=first))
    w.must("treaty", "check", file, net=first)
    for net in w.nets:
        w.must("treaty", "sign", net.folder, file, net=net)
    need(w.wait("a new treaty", lambda: all(n.operator.insist("/v1/treaty")["version"] == 2 for n in w.nets)), "the new treaty comes into force")


def take_stock(w):
    def views():
        answers = [n.operator.insist("/v1/status", at=s, patience=20) for n in w.nets for s in n.stores]
        return {(a["holdings_digest"], a["picture_digest"], a["policy_version"]) for a in answers}
    for me, batch, ids in batches[:60]:
        answer = me.insist("/v1/observations", batch, patience=40)
        need(answer.get("status") == 401 if me.name == "rogue" else [r["id"] for r in answer["results"]] == ids, f"{me.name}'s retry across the upgrade")
    need(w.wait("one picture", lambda: len(views()) == 1), "every store ends with one picture")
    for net in w.nets:
        for store in net.stores:
            rows = held(net, at=store)
            due = {id: row for id, row in saved.items() if row["network"] == net.name or not row.get("home_only")}
            need(sorted(row["id"] for row in rows if row["boot"] == "b1") == sorted(due), f"{store.folder} has each report that it may have, once, and no other")
            need(all(due[row["id"]].items() <= row.items() for row in rows if row["id"] in due), f"{store.folder} has what was sent")
            need(sum(row["source"] == "agent" for row in rows) == 2 * len(w.nets), f"{store.folder} has the agents' reports")
        for origin in w.nets:
            ruled, revoked = (net.operator.insist("/v1/fact", thing=f"{kind}/{origin.name}", attribute="status") for kind in ("ferry", "dam"))
            need((ruled["value"], ruled["rule"]) == ("closed", "ruled"), f"a ruling stands: {ruled}")
            need([i["role"] for i in revoked["inputs"]] == ["revoked"], f"a revocation stands: {revoked}")


def run(w, release, binary):
    w.start()
    for net in w.nets:
        furnish(net)
    writers = [w.spawn(writer, enrol(net, "crew")) for net in w.nets]
    for a, b in itertools.permutations(w.nets, 2):
        crosses(a, b, "the old link")
    for net in w.nets:
        upgrade(net, binary)
        print("upgraded", net.name, flush=True)
        if release == "1d8e3fed" and net is not w.nets[-1]:
            try_every_way(w)
        time.sleep(5)
    if release == "a58d540":
        sign_anew(w)
    stop.set()
    for thread in writers:
        thread.join()
    need(not w.failed, "every write is saved in the end")
    take_stock(w)
    need(all(node.process.poll() is None for node in w.nodes), "no node exits")
    print(f"three networks of {release} upgraded, and have all {len(saved)} saved reports")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", choices=["a58d540", "46fe55e", "1d8e3fed"])
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    folder = tempfile.mkdtemp(prefix="upgrade-")
    w = World(args.old, folder, Record(folder + "/record"), args.seed)
    try:
        run(w, args.release, args.new)
    finally:
        stop.set()
        for node in w.nodes:
            node.kill()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
