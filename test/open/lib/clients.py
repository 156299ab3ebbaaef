"""What the cases in clients/ share: commands as a source, files, and a page with the JavaScript outbox in headless Chromium."""
import queue
from connectors import *
from readers import http as ask, point, roots, rows_of, say


def command(who, *words, url=None, wrap=(), **how):
    """Runs entente with a source's token, or a network's operator's. said has all that it printed."""
    env = {**os.environ, "ENTENTE_URL": url or getattr(who, "network", who).urls[0], "ENTENTE_TOKEN": who.token}
    done = subprocess.run([*wrap, BIN, *words], env=env, capture_output=True, text=True, **how)
    done.said = " / ".join((done.stdout + done.stderr).strip().splitlines())
    return done


def must(who, *words, **how):
    done = command(who, *words, **how)
    given(done.returncode == 0, f"entente {words[0]}: {done.said[-300:]}")
    return done


def write(cluster, name, text):
    with open(path := os.path.join(cluster.folder, name), "w") as f:
        f.write(text)
    return path


def fact(network, thing, attribute="status", **query):
    """Returns a fact, or {} if nothing has been reported."""
    status, _, text = ask(network, "/v1/fact", thing=thing, attribute=attribute, **query)
    given(status in (200, 404), f"a read got {status}: {text[:200]!r}")
    return json.loads(text) if status == 200 else {}


def described(f):
    if not f:
        return "not reported"
    marks = [mark for mark in ("clear", "overdue", "partial") if f.get(mark)]
    return ", ".join([f"{f['status']} {f['value']}", *marks, f"queued as {f['reasons']}" if f.get("rank") else "in no queue"])


def utc(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


PAGE = b"""<!doctype html><script type="module">
import { Outbox } from "./outbox.js";
const outbox = new Outbox(), Async = (async () => {}).constructor;
for (let answer = {}; ; ) {
  const code = await (await fetch("next", { method: "POST", body: JSON.stringify(answer) })).text();
  answer = await new Async("outbox", "return " + code)(outbox).then((value) => ({ value }), (err) => ({ error: String(err) }));
}
</script>"""


class Page:
    """An agency's own page, which serves a store's outbox.js. Its profile lasts from one opening to the next."""

    def __init__(self, cluster, network, name="phone"):
        self.profile, self.module = f"{cluster.folder}/{name}", network.raw("/field/outbox.js")
        self.url = serve(self.take)

    def take(self, request, body):
        if request.path == "/next":
            orders = self.orders
            self.answers.put(json.loads(body))
            return 200, {}, orders.get().encode()
        if request.path == "/outbox.js":
            return 200, {"Content-Type": "text/javascript"}, self.module
        return 200, {"Content-Type": "text/html"}, PAGE

    @contextlib.contextmanager
    def open(self):
        """The browser is killed at the end."""
        self.orders, self.answers = queue.Queue(), queue.Queue()
        flags = "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update --no-proxy-server --remote-debugging-port=0"
        with running(program("chromium"), *flags.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + self.profile, self.url):
            self.answer(60)
            yield self

    def answer(self, seconds):
        try:
            return self.answers.get(timeout=seconds)
        except queue.Empty:
            given(False, f"the page did not answer within {seconds} s")

    def attempt(self, method, *arguments, seconds=130):
        """Calls the outbox, and returns a dict with its value or its error."""
        self.orders.put(f"outbox.{method}(...{json.dumps(arguments)})")
        return self.answer(seconds)

    def __call__(self, method, *arguments):
        answer = self.attempt(method, *arguments)
        given("error" not in answer, f"{method}: {answer.get('error')}")
        return answer.get("value")

    def report(self, thing, value, **more):
        return self("report", {"thing": thing, "attribute": "status", "value": value, **more})

    def state(self, report):
        return next(r["state"] for r in self("reports") if r["seq"] == report["seq"])


def officer(network, name="duty"):
    body = {"name": name, "authority": network.name + " office", "level": network.levels[-2], "role": "officer"}
    return Source(network, name, network.call("/v1/sources", body)["token"], 0)


def exchanged(cluster):
    """Waits until each network has all that the others have saved."""
    moment = lambda text: datetime.datetime.fromisoformat(text or "2000-01-01T00:00:00Z")
    for origin in cluster.networks:
        since = moment(origin.call("/v1/time")["latest"])
        for reader in cluster.networks:
            if reader is not origin:
                ready("the import point", lambda: moment(reader.call("/v1/status")["imports"][origin.name]["as_of"]) > since, 60)


def now(cluster):
    return time.time() + cluster.advanced


def finish(faults, otherwise):
    for text in faults[1:]:
        print(text)
    need(not faults, faults and faults[0] + (f" [and {len(faults) - 1} more above]" if faults[1:] else ""))
    print(otherwise)
