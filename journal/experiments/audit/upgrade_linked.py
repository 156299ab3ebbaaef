#!/usr/bin/env python3
"""Upgrades three networks with linked ids from 0.4.0, one at a time and under writes, by the changelog's steps and no others.

Run it in a network namespace of its own, since its ports are fixed.
"""
import argparse
import itertools
import json
import pathlib
import re
import shutil
import tempfile

from upgrade import KEPT, crosses, enrol, furnish, held, need, numbers, report, saved, some_rows, stop, take_stock, try_every_way
from world import Record, World

ROAD, SEGMENTS = "road/mill-lane", [f"road/sr-9:{mile}" for mile in range(3)]


def fact(net, thing):
    return net.operator.insist("/v1/fact", thing=thing, attribute="status", patience=20)


def shows(net, thing, what, holds):
    if not net.world.wait(what, lambda: holds(fact(net, thing)), 60):
        need(False, f"{what}, at {net.name}: {fact(net, thing)}")


def load(nets, pairs, *flags):
    w = nets[0].world
    with open(file := f"{w.folder}/pairs-{next(numbers)}.csv", "w") as f:
        f.write("thing,same_as\n" + "".join(f"{a},{b}\n" for a, b in pairs))
    for net in nets:
        w.must("same", "load", file, "--level", net.operator.insist("/v1/treaty")["levels"][net.name][-2]["name"], *flags, net=net)


def states(net, thing):
    return [pair["state"] for pair in json.loads(net.world.must("same", "list", thing, "--json", net=net))["pairs"]]


def writer(me):
    """Reports under both ids of the linked things."""
    while not stop.wait(0.1):
        rows = some_rows(me.random, me.random.choice([1, 1, 3, 20]))
        report(me, [{**row, "thing": row["thing"].replace("bridge/", me.random.choice(["bridge/", "bridge/t-"]))} for row in rows])


def link(w):
    load(w.nets, [(f"bridge/{i}", f"bridge/t-{i}") for i in range(500)])
    load(w.nets, [(f"bridge/{kind}-{n.name}", f"bridge/other-{kind}-{n.name}") for n in w.nets for kind in ("open", "closed")])
    report(w.nets[0].probe, [{"thing": ROAD, "value": "open"}])
    report(w.nets[1].probe, [{"thing": SEGMENTS[0], "value": "closed"}])
    shows(w.nets[1], ROAD, "the road is known", lambda f: f.get("clear"))
    load(w.nets[:2], [(ROAD, segment) for segment in SEGMENTS])
    for net in w.nets:
        report(net.probe, [{"thing": f"road/alone-{net.name}", "value": "open"}, {"thing": f"bridge/open-{net.name}", "value": "open"},
                           {"thing": f"bridge/closed-{net.name}", "value": "closed"}])


def standing(w, at_once=None):
    """Every network's all-clears are clear, and its closure shows, under both ids and everywhere. One network is not waited for."""
    for reader, origin in itertools.product([at_once] if at_once else w.nets, w.nets):
        for thing, mark in ("road/alone", "clear"), ("bridge/open", "clear"), ("bridge/other-open", "clear"), ("bridge/closed", "hazard"), ("bridge/other-closed", "hazard"):
            thing += "-" + origin.name
            if at_once:
                need((answer := fact(reader, thing)).get(mark), f"{thing} is {mark} as soon as {reader.name} is ready: {answer}")
            shows(reader, thing, f"{thing} is {mark}", lambda f: f.get(mark))


def link_afresh(w):
    """Ids that are linked now, by networks of whichever release, share a closure."""
    for a, b in itertools.permutations(w.nets, 2):
        ours, theirs = f"bridge/new-{next(numbers)}", f"bridge/new-{next(numbers)}"
        report(b.probe, [{"thing": theirs, "value": "open"}])
        load([a, b], [(ours, theirs)])
        for net in w.nets:
            shows(net, ours, "a new link gives the other id's all-clear", lambda f: f.get("clear"))
        report(a.probe, [{"thing": ours, "value": "closed"}])
        for net in w.nets:
            shows(net, theirs, "a new link gives the other id's closure", lambda f: f.get("hazard") and not f.get("clear"))


def upgrade(net, binary):
    """Step 2."""
    w, nodes, agent = net.world, net.stores + net.gateways, net.folder + "-agent"
    before = held(net)
    w.must("backup", net.folder + ".backup", net=net)
    for node in nodes:
        node.stop()
    w.run("field", "report", f"ford/agent-{net.name}", "status", "closed", "--state", agent, "--wait", "1ms", net=net)
    net.binary = binary
    for node in nodes:
        node.start()
    need(net.whole(), f"{net.name} starts")
    standing(w, at_once=net)
    after = {row["id"]: row for row in held(net)}
    for row in before:
        need(all(row.get(k) == after.get(row["id"], {}).get(k) for k in KEPT), f"{row} became {after.get(row['id'])}")
    w.must("backup", net.folder + ".later-backup", net=net)
    for file in ".backup", ".later-backup":
        w.must("verify", net.folder + file, net=net)
    w.must("field", "report", f"ford/later-{net.name}", "status", "closed", "--state", agent, "--wait", "60s", net=net)


def mark_parts(net):
    """Step 3."""
    need(net.world.must("same", "list", "--awaiting", net=net).count(ROAD) >= len(SEGMENTS), f"{net.name} lists the road's pairs as awaiting an officer: {states(net, ROAD)}")
    load([net], [(ROAD, segment) for segment in SEGMENTS], "--several", "parts")


def amend(w):
    """Step 4."""
    first, file = w.nets[0], w.folder + "/second.toml"
    text = w.must("treaty", "draft", first.folder, net=first)
    text = re.sub(r"(?m)^format = 2\b", "format = 3", text)
    text = re.sub(r'(?m)^name = "(name|description)"$', r"\g<0>\ndescriptive = true", text)
    text = re.sub(r'(?m)^name = "(load_limit_t|capacity)"$', r'\g<0>\nfresh_for = "never"', text)
    need(all(line in text for line in ("format = 3", "descriptive = true", 'fresh_for = "never"')), "the draft is amended")
    with open(file, "w") as f:
        f.write(text)
    for net in w.nets:
        w.must("treaty", "sign", net.folder, file, net=net)
    need(w.wait("a new treaty", lambda: all(n.operator.insist("/v1/treaty")["version"] == 2 for n in w.nets)), "the new treaty comes into force")


def run(w, binary):
    w.start()
    for net in w.nets:
        furnish(net)
    link(w)
    writers = [w.spawn(writer, enrol(net, "crew")) for net in w.nets]
    for a, b in itertools.permutations(w.nets, 2):
        crosses(a, b, "the old link")
    standing(w)
    for net in w.nets:
        upgrade(net, binary)
        if net in w.nets[:2]:
            mark_parts(net)
        for check in standing, link_afresh, try_every_way, standing:
            check(w)
        for reader in w.nets:
            shows(reader, SEGMENTS[0], "the closed segment is a hazard", lambda f: f.get("hazard"))
            shows(reader, ROAD, "its road is not clear", lambda f: not f.get("clear"))
        print("upgraded", net.name, {n.name: (states(n, ROAD), [a["kind"] for a in n.operator.insist("/v1/alarms")["alarms"] or []]) for n in w.nets}, flush=True)
    amend(w)
    standing(w)
    stop.set()
    for thread in writers:
        thread.join()
    need(not w.failed, "every write is saved in the end")
    take_stock(w)
    need(all(states(net, ROAD) == ["part"] * len(SEGMENTS) for net in w.nets), "the segments are parts everywhere")
    need(not any("picture_wrong" in pathlib.Path(node.log).read_text() for node in w.nodes), "no store finds its picture wrong")
    need(all(node.process.poll() is None for node in w.nodes), "no node exits")
    print(f"three networks upgraded, and have all {len(saved)} saved reports")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old")
    parser.add_argument("new")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    folder = tempfile.mkdtemp(prefix="upgrade-")
    w = World(args.old, folder, Record(folder + "/record"), args.seed)
    try:
        run(w, args.new)
    finally:
        stop.set()
        for node in w.nodes:
            node.kill()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
