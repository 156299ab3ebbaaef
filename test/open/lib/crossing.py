"""Puts a backlog behind a thin link, so that a summary stands in for it."""
import base64, contextlib, hashlib, itertools, json, os, subprocess, time
import entente
from load import *

CONTROL = os.environ.get("CONTROL") == "1"


def run(*words):
    done = subprocess.run([entente.BIN, *words], capture_output=True, text=True)
    need(done.returncode == 0, f"set-up: {words[0]} {words[1]} failed: {done.stderr[-200:]!r}")
    return done.stdout


def partition(thing):
    return hashlib.sha256(thing.encode()).digest()[0]


def names(prefix, parts):
    """Names of things that lie in some partitions."""
    return (name for i in itertools.count(1) if partition(name := f"{prefix}{i}") in parts)


class Side:
    """One network, as its operator and its devices see it."""
    def __init__(self, c, network):
        self.c, self.network, self.name = c, network, network.name
        self.folder, self.op = f"{c.folder}/networks/{network.name}", Conn(network.urls[0], network.token)

    def at(self, store):
        return Conn(self.network.urls[store], self.network.token)

    def device(self, name, level=-1, role="source"):
        body = {"name": name, "authority": self.name + " office", "level": self.network.levels[level], "role": role}
        return Device(self, self.op.json("/v1/sources", body)["token"])

    def cap(self, other, mbit):
        run("partner", "cap", self.folder, other.name, str(mbit))

    def read(self, thing, attribute="status", **query):
        """A fact. That of a 404 has only its labels."""
        status, body = self.op("/v1/fact", thing=thing, attribute=attribute, **query)
        need(status in (200, 404), f"set-up: reading {thing}: {status} {body[:200]}")
        return json.loads(body)

    def now(self):
        """A label that is after all that this network has saved."""
        return instant(self.op.json("/v1/time")["latest"])

    def of(self, other):
        return labels(self.op.json("/v1/status"), other)

    def await_summary(self, other, since, seconds=60):
        """Waits until a summary stands, and has brought the picture past a time."""
        until("set-up: a summary", lambda: (i := self.of(other))["summary"] and past(i["picture_as_of"], since), seconds)

    def await_history(self, other, seconds=60):
        """Lifts the cap, and waits for all the records."""
        since = other.now()
        other.cap(self, 0)
        until("set-up: the whole merge", lambda: not (i := self.of(other))["summary"] and past(i["as_of"], since), seconds)


class Device:
    def __init__(self, side, token):
        self.side, self.token, self.seq, self.conn = side, token, 0, Conn(side.network.urls[0], token)

    def send(self, rows, boot="b1"):
        rows = [{"seq": self.seq + i + 1, **r} for i, r in enumerate(rows)]
        self.seq += len(rows)
        return self.conn.save(rows, boot, time_token=self.conn.json("/v1/time")["token"])["results"]

    def say(self, thing, value, attribute="status", **extra):
        return self.send([{"thing": thing, "attribute": attribute, **({"withdrawn": True} if value is None else {"value": value}), **extra}])[0]

    def survey(self, parts, megabytes):
        """Reports on roads with long notes: history that takes a thin link long, and adds little to a summary."""
        roads = [next(names("road/survey-", [p])) for p in parts]
        count = int(megabytes * 1e6 / 6000)
        for at in range(0, count, 500):
            self.send([{"thing": roads[i % len(roads)], "attribute": "status", "value": "open", "note": base64.b64encode(os.urandom(6000)).decode()}
                       for i in range(at, min(at + 500, count))])


def labels(answer, other):
    return {"summary": False, "as_of": None, "picture_as_of": None, "urgent_as_of": None, **answer["imports"][other.name]}


def instant(label):
    return datetime.datetime.fromisoformat(label.replace("Z", "+00:00")).timestamp()


def past(label, since):
    return label is not None and instant(label) > since


def shown(fact):
    return f"{fact.get('status')} {fact.get('value')}" + (f", queued for {'+'.join(fact['reasons'])}" if fact.get("reasons") else ", in no queue")


@contextlib.contextmanager
def networks(*flags):
    with lab(*flags) as c:
        yield (c, *(Side(c, n) for n in c.networks))
