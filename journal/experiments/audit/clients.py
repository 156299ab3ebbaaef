"""The users of the load. Every report has a number of its own, and carries it as a mark, such as zq17x, that no other text has."""
import base64
import datetime
import hashlib
import hmac
import http.server
import itertools
import json
import threading
import time

from history import trace
from world import now

SECRET = ["shelter", "substation", "depot", "mast", "pump", "dam", "lock", "valve"]  # the kinds that get sharing rules
OPEN = ["road", "bridge"]
numbers, stop = itertools.count(1), threading.Event()
culverts = ["culvert/c0"]  # in the order of their reports


def row(kind, value, thing=None, **more):
    """Returns a report. With no thing, it is the only one on a thing that is named by its mark."""
    n = next(numbers)
    return {"seq": n, "thing": f"{kind}/{thing or f'zq{n}x'}", "attribute": "status", "value": value, "note": f"zq{n}x {trace(n)}", **more}


def report(me, rows):
    batch = {"boot": "b1", "exact_names": True, "time_token": me.insist("/v1/time")["token"], "observations": rows}
    me.insist("/v1/observations", batch)
    return batch


def writer(me):
    r, sent = me.random, []
    while not stop.wait(r.uniform(0, 0.4)):
        rows = []
        for _ in range(r.choice([1, 1, 2, 3, 12])):
            kind, value, luck = r.choice(SECRET + OPEN), r.choice(["open", "open", "closed"]), r.random()
            if luck < 0.3:
                rows.append(row(kind, value, location={"type": "Point", "coordinates": [r.uniform(1, 9), 50]}))
            elif luck < 0.34:
                rows.append(row(r.choice([kind.title(), kind.upper(), " " + kind]), value))
            elif luck < 0.42:
                until = datetime.datetime.fromtimestamp(int(now() + r.uniform(2, 15)), datetime.timezone.utc)
                rows.append(row("ford", value, until=until.isoformat()))
            elif luck < 0.55:
                rows.append(row("culvert", value, f"c{r.randrange(150)}", witness=f"w{next(numbers)}"))
                culverts.append(rows[-1]["thing"])
            elif luck < 0.62:
                rows.append(row("clinic", value, home_only=True))
            else:
                rows.append(row(kind, value, f"t{int(r.paretovariate(0.7)) % 30}"))
        sent.append(report(me, rows))
        if r.random() < 0.15:  # an answer was lost, perhaps before the rules changed
            me.soon("/v1/observations", r.choice(sent))


def skewed(me):
    """Reports from a steady clock that is up to 40 minutes out, and drifts by up to 1%. The record has each report's true moment."""
    def clock():
        return datetime.datetime.fromtimestamp(began + error + (now() - began) * rate, datetime.timezone.utc).isoformat()
    r = me.random
    began, error, rate = now(), r.choice([-1, 1]) * r.uniform(1200, 2400), r.uniform(0.99, 1.01)
    while not stop.is_set():
        batch = {"boot": "b1", "steady": True, "time_token": me.insist("/v1/time")["token"], "time_token_at": clock(), "observations": []}
        for _ in range(4):
            time.sleep(r.uniform(0, 1))
            t0, made = now(), row("weir", r.choice(["open", "closed"]), observed_at=clock())
            me.net.world.record.add("made", t0=t0, seq=made["seq"])
            batch["observations"].append(made)
        time.sleep(r.uniform(0, 1))
        me.insist("/v1/observations", {**batch, "sent_at": clock()})


def flood(me):
    """Saves a backlog that a slow line carries only after a summary."""
    for _ in range(8):
        rows = [row(me.random.choice(OPEN * 4 + SECRET), "open", f"f{me.random.randrange(5)}") for _ in range(250)]
        for each in rows:
            each["note"] += "~" + me.random.randbytes(6000).hex()
        report(me, rows)


def reader(me):
    r = me.random
    while not stop.wait(r.uniform(0, 0.15)):
        kind = r.choice(SECRET + OPEN + ["ford", "tunnel", "tunnel"])
        thing = f"{kind}/t{r.randrange(1, 12)}"
        fact = {"thing": thing, "attribute": "status"}
        path, query = r.choice([
            ("/v1/fact", fact), ("/v1/fact", {**fact, "records": "true"}), ("/v1/fact", {**fact, "stale": "true"}), ("/v1/history", fact),
            ("/v1/thing", {"thing": thing}), ("/v1/observations", {"thing": thing}), ("/v1/prov", {"thing": thing}),
            ("/v1/facts", {"kind": kind, "limit": 10000}), ("/v1/facts", {"kind": kind, "limit": 10000}), ("/v1/things", {"kind": kind}),
            ("/v1/contested", {"limit": 30}), ("/v1/queue", {"kind": kind, "limit": 30}), ("/v1/tile", {"kind": kind, "z": 0, "x": 0, "y": 0}),
            ("/v1/export", {"kind": kind, "format": r.choice(["csv", "geojson"]), r.choice(["home_only", "shareable"]): "true"}),
            ("/ogc/collections/facts/items", {"kind": kind, "limit": 50}), ("/ogc/collections/things/items", {"kind": kind, "limit": 50}),
            (f"/ogc/collections/{kind}/items", {"limit": 50}), ("/v1/totals", {"kind": kind}), ("/v1/sitrep", {"kind": kind}),
            ("/v1/places", {"text": kind}), ("/v1/same", {"kind": kind}), ("/v1/sharing", {}), ("/v1/sharing", {})])
        me.soon(path, patience=0.5, **query)


def historian(me):
    """Reads a fact, and later asks what was known of it just afterwards."""
    r, moments = me.random, []
    while not stop.wait(0.2):
        thing = r.choice(culverts[-4:] if r.random() < 0.6 else culverts)
        me.soon("/v1/fact", thing=thing, attribute="status")
        time.sleep(0.1)
        moments.append((thing, me.insist("/v1/time")["latest"]))
        for thing, at in r.choice(moments), r.choice(moments[-20:]):
            me.soon("/v1/fact", thing=thing, attribute="status", known_at=at)
        me.soon("/v1/export", kind=r.choice(SECRET), format="csv", home_only="true", known_at=at) if r.random() < 0.1 else None


def linker(crews, officers, r):
    """Reports one id open and another closed, and has the networks speak of the pair in turn."""
    while not stop.wait(0.2):
        n = next(numbers)
        pair = [f"tunnel/a{n}", f"tunnel/b{n}"]
        report(r.choice(crews), [row("tunnel", "open", f"a{n}", witness="a")])
        report(r.choice(crews), [row("tunnel", "closed", f"b{n}", witness="b")])
        steps = [(o, "same") for o in r.sample(officers, r.randint(1, 3))] + [(r.choice(officers), r.choice(["undo", "apart"]))] * (r.random() < 0.3)
        for officer, say in steps:
            officer.insist("/v1/same", {"say": say, "pairs": [pair]}, patience=45)
            for me in officer, r.choice(officers):
                me.soon("/v1/fact", thing=pair[0], attribute="status", patience=0.5)
        kind = r.choice(SECRET)
        r.choice(officers).soon("/v1/same", {"say": "same", "pairs": [[f"{kind}/zq{next(numbers)}x", f"{kind}/other{n}"]]})


def ruler(me, crew):
    """Rules that ten contested things are open, though one gets a new closure after the preview. It undoes some."""
    while not stop.wait(2):
        names = [f"r{next(numbers)}" for _ in range(10)]
        report(crew, [row("ferry", value, name, witness=value) for name in names for value in ("open", "closed")])
        entries = [{"thing": "ferry/" + name, "attribute": "status"} for name in names]
        preview = me.insist("/v1/rulings/bulk", {"dry_run": True, "rulings": entries}, tag="preview")["results"]
        report(crew, [row("ferry", "closed", names[0], witness="late")])
        body = {"reason": "inspected", "rulings": [{**e, "value": "open", "seen": p["seen"]} for e, p in zip(entries, preview)]}
        for _ in range(me.random.randint(1, 2)):
            me.insist("/v1/rulings/bulk", body, tag="rule")
        if me.random.random() < 0.5:
            me.insist("/v1/rulings/bulk", {**body, "undo": True, "rulings": body["rulings"][5:]}, tag="undo")


class Follower:
    """Keeps one cursor of the change feed for the whole run, and takes it to any store."""

    def __init__(self, me, **query):
        self.me, self.query, self.cursor = me, query, ""

    def page(self):
        status, page = self.me.call("/v1/changes", cursor=self.cursor, limit=self.me.random.choice([200, 5000]), **self.query)
        self.cursor = "" if status == 410 else page.get("cursor", self.cursor)
        return status == 200 and not page.get("more")

    def follow(self):
        while not stop.wait(1 if self.page() else 0.2):
            pass


def receive_webhooks(record, secret, port):
    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body, name = self.rfile.read(int(self.headers["Content-Length"])), self.headers["webhook-id"]
            digest = hmac.digest(secret, f"{name}.{self.headers['webhook-timestamp']}.".encode() + body, hashlib.sha256)
            taken = next(tries) % 7 != 0
            record.add("hook", id=name, answer=json.loads(body), taken=taken, signed="v1," + base64.b64encode(digest).decode() == self.headers["webhook-signature"])
            self.send_response(200 if taken else 500)
            self.end_headers()

        def log_message(self, *_):
            pass
    tries = itertools.count(1)
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Receiver).serve_forever, daemon=True).start()
