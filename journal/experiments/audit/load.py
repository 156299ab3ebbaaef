#!/usr/bin/env python3
"""Runs three networks under load, faults and changing sharing rules, and records every call.

It needs root, unshare, ip, nft, libzstd and Python's cryptography.
"""
import argparse
import base64
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

import clients
from clients import SECRET, row, stop
from history import seconds
from wire import Tap
from world import Record, World, now, together


def harm(net):
    """Makes one fault at a time in a network. A disk is wiped only while the others are whole."""
    w, r, probe = net.world, random.Random(f"{net.world.seed} harm {net.name}"), net.enrol("probe")
    while not stop.wait(r.uniform(2, 7)):
        (a, b), (gate, other) = r.sample(net.stores, 2), r.sample(net.gateways, 2)
        minor = {
            "kill": [a.dead()], "pause": [a.paused()], "wipe": [a.dead(wiped=True)], "isolate": [w.cut([a], net.stores + net.gateways)],
            "part from stores": [w.cut([a], net.stores)], "deafen": [w.cut(net.stores, [a], both=False)], "kill gateway": [gate.dead()],
            "stop gateways": [gate.paused(), other.dead()], "cut link": [line.down() for line in net.lines(r.choice(net.others()))]}
        major = {"power": [n.dead() for n in net.stores + net.gateways], "kill and pause": [a.dead(), b.paused()]}
        what, t0 = r.choice([*minor, *minor, *major] + ["repair"] * 4 * (len(net.stores) > 3)), now()
        if what == "repair":
            lose_two_in_turn(net, a, b, probe)
        else:
            with together({**minor, **major}[what]):
                stop.wait(r.choice([0.3, 1, 2, 4, 8]))
        net.whole()
        w.record.add("fault", t0=t0, net=net.name, what=what, stores=[a.name, b.name])


def lose_two_in_turn(net, first, second, probe):
    """Once a wiped store's copies are said to be made again, the network must serve without a second store too."""
    def repaired():
        health = net.operator.peek("/v1/health", at=second)[1]
        return health.get("partitions", {}).get("whole") == 256 and health["map"].get("settled")

    def serves():
        results = probe.call("/v1/observations", batch)[1].get("results", [{}])
        return all("id" in r for r in results) and net.operator.call("/v1/facts", kind="road", limit=10000)[0] == 200
    batch = {"boot": "b1", "observations": [row("road", "open") for _ in range(30)]}
    with first.dead(wiped=True):
        time.sleep(6)
        if net.world.wait("self-repair makes the copies", repaired):
            with second.dead():
                net.world.wait("self-repair lets a second store die", serves, 40)


def share(net, kind, members):
    def signed():
        done = net.world.run("share", "set", net.folder, "--kind", kind, "--with", ",".join(members))
        said.append(done.stdout + done.stderr)
        return done.returncode == 0
    t0, said = now(), []
    net.world.wait("a rule is signed", signed)
    net.world.record.add("share", t0=t0, net=net.name, kind=kind, members=members, said=said)


def carry(origin, reader):
    w, t0 = origin.world, now()
    done = w.run("carry", "export", reader.name, drive := f"{w.folder}/drive-{t0}", *["--all"] * (int(t0) % 2), net=origin)
    if done.returncode == 0:
        done = w.run("carry", "import", drive, net=reader)
    w.record.add("drive", t0=t0, origin=origin.name, net=reader.name, code=done.returncode, said=done.stdout + done.stderr)


def restrict_behind_a_cut(w, r, kind, way, floods):
    """Two networks restrict a kind while the third is cut off, so that it lacks mixed history. It then returns in one of four ways."""
    def heard():
        rules = [n.operator.peek("/v1/sharing", at=s)[1].get("rules") or [] for n in (a, b) for s in n.stores if s not in know]
        know.update([s for s, has in zip([s for n in (a, b) for s in n.stores if s not in know], rules) if sum(x["kind"] == kind for x in has) == 2])
        return len(know) == len(a.stores + b.stores)
    (a, b, out), know = r.sample(w.nets, 3), set()
    with together(line.slow(20000) for line in out.lines() if way == "slow"), together(line.down() for line in out.lines(a) if way == "relay"):
        with together(line.down() for line in out.lines()):
            t0 = now()
            clients.flood(floods[a]) if way == "slow" else time.sleep(4)
            share(a, kind, [b.name])
            share(b, kind, [a.name])
            w.wait("both networks hear of the rules", heard)
            w.record.add("apart", t0=t0, net=out.name, kind=kind, way=way)
            out.apart.append((t0, now()))
            if way == "drive":
                carry(a, out)
                carry(b, out)
                time.sleep(2)
        end = now() + (45 if way == "slow" else 6)
        while now() < end:
            out.operator.soon("/v1/facts", kind=r.choice([kind, "road"]), limit=10000)
            time.sleep(0.5)


def govern(w, floods, tried_every_way):
    r = random.Random(f"{w.seed} rules")
    kinds, ways = r.sample(SECRET, len(SECRET)), r.sample(["link", "relay", "drive", "slow"], 4)
    ruled = kinds[4:]
    while not stop.wait(2):
        if ways:
            ruled.append(kinds[len(ways) - 1])
            restrict_behind_a_cut(w, r, ruled[-1], ways.pop(), floods)
        if not ways:
            tried_every_way.set()
        for _ in range(3):
            (a, b, c), kind = r.sample(w.nets, 3), r.choice(ruled)
            edits = r.choice([
                [(a, ["nobody"])], [(a, [b.name])], [(a, [b.name]), (b, [a.name])], [(a, ["all"])],
                [(n, ["all"]) for n in (a, b, c)], [(n, [o.name for o in n.others()]) for n in (a, b, c)]])
            for net, members in edits:
                share(net, kind, members)
            if stop.wait(r.uniform(0, 4)):
                return


def take_stock(w, followers, tag):
    """Waits until every import point has passed the present, and then reads all that every store holds."""
    def caught_up():
        for net in w.nets:
            for store in net.stores:
                points = net.operator.peek("/v1/status", at=store)[1].get("imports")
                if not points or any(p.get("era") != times[name]["era"] or (p["as_of"] or "") <= times[name]["latest"] for name, p in points.items()):
                    return False
                if "catching-up" in str(net.operator.peek("/v1/sharing", at=store)):
                    return False
        return True
    times = {net.name: net.operator.insist("/v1/time") for net in w.nets}
    w.wait("every import point passes the last report", caught_up, 200)
    time.sleep(8)
    for follower in followers:
        w.wait("the feed ends", follower.page)
    for net in w.nets:
        for store in net.stores:
            for path, query in ("/v1/observations", {}), ("/v1/status", {}), ("/v1/sharing", {}), ("/v1/alarms", {}):
                net.operator.insist(path, at=store, tag=tag, patience=45, **query)
            walk(net.operator, "/v1/facts", at=store, tag=tag)
            walk(net.operator, "/v1/contested", at=store, tag=tag)
        for kind in SECRET:
            net.operator.call("/v1/export", kind=kind, format="csv", shareable="true")
            net.operator.call("/v1/prov", thing=kind + "/t1")
            net.operator.call("/v1/totals", kind=kind)


def walk(me, path, **query):
    pages = [me.insist(path, limit=10000, patience=45, **query)]
    while pages[-1].get("next"):
        pages.append(me.insist(path, limit=10000, patience=45, cursor=pages[-1]["next"], **query))
    return pages


def read_merges(net):
    """Reads the changes of each merge that was under way within five seconds of a cut that kept the network apart."""
    def compared():
        return net.operator.call("/v1/merges/changes", id=merge["id"], limit=1)[0] == 200
    for merge in [m for page in walk(net.operator, "/v1/merges") for m in page["merges"]]:
        if any(seconds(merge["began"]) < t1 + 5 and t0 - 5 < seconds(merge["ended"]) for t0, t1 in net.apart):
            if net.world.wait("a merge's changes come within a minute", compared, 60) or net.world.wait("a merge's changes come at last", compared):
                walk(net.operator, "/v1/merges/changes", id=merge["id"])


def run(w, least_seconds):
    w.start('repair_after = "6s"\n', Tap)
    secret, followers, work, tried_every_way = os.urandom(32), [], [], threading.Event()
    clients.receive_webhooks(w.record, secret, 9900)
    for net in w.nets:
        for name, flags in ("fords", ["--kind", "ford"]), ("outside", []):
            w.must("webhook", "add", name, "http://127.0.0.1:9900/", "--on", "hazard", "--every", "2s", "--secret", "whsec_" + base64.b64encode(secret).decode(), *flags, net=net)
        followers += [clients.Follower(net.reader("copy")), clients.Follower(net.reader("alerts"), on="hazard")]
        work += [(clients.writer, net.enrol(f"crew-{i}")) for i in range(2)]
        work += [(clients.reader, net.reader("reader")), (clients.historian, net.reader("historian")), (harm, net)]
        work += [(clients.ruler, net.enrol("ruler", role="officer"), net.enrol("ferryman")), (clients.skewed, net.enrol("skewed"))]
    crews, officers = [n.enrol("surveyor") for n in w.nets], [n.enrol("linker", role="officer") for n in w.nets]
    work += [(clients.linker, crews, officers, random.Random(f"{w.seed} links {i}")) for i in range(2)]
    work += [(govern, w, {n: n.enrol("flood") for n in w.nets}, tried_every_way)] + [(f.follow,) for f in followers]
    threads = [w.spawn(*job) for job in work]
    time.sleep(least_seconds)
    w.wait("an excluded network has returned in every way", lambda: tried_every_way.is_set() or w.failed, 400)
    if w.failed:
        sys.exit("a client gave up: see the record's last waits")
    stop.set()
    w.wait("every client ends", lambda: not any(t.is_alive() for t in threads), 300)
    time.sleep(10)
    take_stock(w, followers, "ruled")
    for net in w.nets:
        for rule in net.operator.insist("/v1/sharing")["rules"]:
            if rule["network"] == net.name and not rule.get("all"):
                share(net, rule["kind"], ["all"])
                for other in net.others() * 3:
                    other.operator.call("/v1/facts", kind=rule["kind"], limit=10000)
    take_stock(w, followers, "lifted")
    for thread in [w.spawn(read_merges, net) for net in w.nets]:
        thread.join()
    for node in w.nodes:
        node.kill()
    for line in w.lines:
        line.tap.tell(w.record)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150, help="the least time under faults")
    parser.add_argument("--keep", action="store_true", help="keep the nodes' folders and logs")
    args = parser.parse_args()
    if not os.environ.get("AUDIT_INSIDE"):  # so that its ports and packet filters touch nothing else
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "AUDIT_INSIDE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
    w = World(os.path.abspath(args.binary), tempfile.mkdtemp(prefix=f"audit-{args.seed}-"), Record(args.record), args.seed)
    try:
        run(w, args.seconds)
    finally:
        stop.set()
        for node in w.nodes:
            node.kill()
        if not args.keep:
            shutil.rmtree(w.folder)


if __name__ == "__main__":
    main()
