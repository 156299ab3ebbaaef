"""Clients that keep their answers, calls that hang at a paused store, full disks, treaty changes and a follower of the change feed."""
import contextlib, http.client, json, os, resource, shutil, subprocess, time
import entente
from entente import need, until
from load import Conn, lab, row

CONTROL = os.environ.get("CONTROL") == "1"


def within(seconds, check):
    end = time.time() + seconds
    while not (holds := check()) and time.time() < end:
        time.sleep(0.1)
    return holds


def cli(*words, check=True):
    done = subprocess.run([entente.BIN, *words], capture_output=True, text=True)
    need(not check or done.returncode == 0, f"set-up: entente {' '.join(words[:2])}: {done.stderr.strip()[-300:]}")
    return done


class Caller:
    """One token. With a name it is enrolled; without, it is the network's operator."""
    def __init__(self, network, name=None, level=2, **more):
        self.network, self.name, self.token = network, name, network.token
        if name:
            self.token = self.sure("/v1/sources", {"name": name, "authority": name + " office", "level": network.levels[level], **more})["token"]

    def ask(self, path, body=None, at=0, timeout=30, **query):
        """Returns the status and the answer of one call to one store."""
        status, data = Conn(self.network.urls[at], self.token, timeout)(path, body, **query)
        if path == "/v1/observations" and body is None and status == 200:
            return status, [json.loads(line) for line in data.splitlines()]
        return status, json.loads(data) if status else data.decode()

    def sure(self, *args, **kwargs):
        end = time.time() + 40
        while (reply := self.ask(*args, **kwargs))[0] in (0, 429, 503) and time.time() < end:
            time.sleep(0.2)
        need(reply[0] == 200, f"set-up: {args[0]}: {reply[0]} {str(reply[1])[:300]}")
        return reply[1]

    def batch(self, rows, at=0, **header):
        return {"boot": "b1", "time_token": self.sure("/v1/time", at=at)["token"], "observations": rows, **header}

    def save(self, batch, at=0, **header):
        """Sends some rows, or a whole batch, until all are saved. Returns the results."""
        batch = self.batch(batch, at, **header) if isinstance(batch, list) else batch
        for _ in range(100):
            results = self.sure("/v1/observations", batch, at)["results"]
            if not any(r.get("retry") for r in results):
                break
            time.sleep(0.2)
        need(all("id" in r for r in results), f"set-up: not saved: {results}")
        return results

    def hang(self, path, body, at):
        """Sends a call to a paused store. Returns a function that waits for its status and answer."""
        call = http.client.HTTPConnection(self.network.urls[at].split("//")[1], timeout=40)
        call.request("POST" if body else "GET", path, body and json.dumps(body), {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})

        def answer():
            reply = call.getresponse()
            return reply.status, json.loads(reply.read())
        return answer

    def fact(self, thing, attribute="status", at=0, **query):
        """The fact, or None if nobody has reported it."""
        within(30, lambda: self.ask("/v1/fact", at=at, thing=thing, attribute=attribute, **query)[0] in (200, 404))
        status, fact = self.ask("/v1/fact", at=at, thing=thing, attribute=attribute, **query)
        need(status in (200, 404), f"set-up: a read of {thing}: {status} {fact}")
        return fact if status == 200 else None

    def held(self, at=0, **query):
        return self.sure("/v1/observations", at=at, **query)

    def facts(self, at=0):
        page = self.sure("/v1/facts", at=at, limit=10000)
        return {(f["thing"], f["attribute"]): f for f in page["facts"]}


def withdrawal(seq, thing, attribute="status", **extra):
    return {"seq": seq, "thing": thing, "attribute": attribute, "withdrawn": True, **extra}


def ruling(thing, value, reason="inspected", **more):
    return {"thing": thing, "attribute": "status", "reason": reason, **({"value": value} if value else {"withdrawn": True}), **more}


def ids(fact):
    return [i["id"] for i in fact["inputs"]]


def shows(fact):
    if not fact:
        return "nothing"
    return f"{fact['status']} {fact['value']}" + (", clear" if fact.get("clear") else "") + (", queued" if fact.get("rank") else "")


def crossed(home, abroad):
    """Waits until the partner's import point shows that it has all that home has saved so far."""
    now = Caller(home).sure("/v1/time")

    def there():
        point = Caller(abroad).sure("/v1/status")["imports"][home.name]
        return point.get("as_of") and point.get("era") == now["era"] and seconds(point["as_of"]) > seconds(now["latest"])
    need(within(60, there), "set-up: the partner's import point stands still")


def seconds(text):
    return entente.datetime.datetime.fromisoformat(text).timestamp()


def pid(c, node):
    for p in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            args = open(f"/proc/{p}/cmdline").read().split("\0")
            if c.folder in args and node["name"] in " ".join(args).split():
                return int(p)
    need(False, f"set-up: {node['name']} is not running")


MAPPING = """format = 1
feed = "bridges"
issuer = "self"
missing = "unchanged"
note = "Remarks"
[thing]
id = "Bridge"
prefix = "bridge/"
[time]
zone = "UTC"
accuracy = "1m"
[[attribute]]
name = "status"
column = "Status"
type = "text"
"""


class Follower:
    """Keeps the last version of each fact that the change feed sends, as docs/escalation.md says."""
    def __init__(self, network):
        self.caller, self.cursor, self.facts = Caller(network), "", {}

    def page(self, at=0, **query):
        status, page = self.caller.ask("/v1/changes", at=at, **({"cursor": self.cursor} if self.cursor else {}), **query)
        if status == 410:
            self.cursor, self.facts = "", {}
        if status != 200:
            time.sleep(0.2)
            return True
        self.cursor = page["cursor"]
        for f in page["facts"]:
            self.facts[f["thing"], f["attribute"]] = f
            if f["status"] == "unknown" and not f["input_count"]:
                del self.facts[f["thing"], f["attribute"]]
        return page["more"]

    def catch_up(self, at=0):
        end = time.time() + 40
        while self.page(at):
            need(time.time() < end, "set-up: the feed does not end")

    def differences(self, at=0):
        """Catches up, and returns (held, listed) for each fact that a fresh list gives otherwise."""
        self.catch_up(at)
        fresh = self.caller.facts(at)
        return [(self.facts.get(k), fresh.get(k)) for k in sorted({*fresh, *self.facts}) if self.facts.get(k) != fresh.get(k)]
