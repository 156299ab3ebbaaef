"""Drives the product from outside. Run from the project's root; ENTENTE_BIN names a ready binary."""
import contextlib, datetime, json, os, random, shutil, signal, ssl, subprocess, sys, tempfile, time
import urllib.error, urllib.parse, urllib.request

BIN = os.environ.get("ENTENTE_BIN") or os.path.join(tempfile.gettempdir(), "entente-cases", "entente")


def need(holds, otherwise):
    if not holds:
        print(otherwise)
        sys.exit(1)


def program(name):
    need(shutil.which(name), f"put {name} on the PATH to run this")
    return shutil.which(name)


def build():
    if os.environ.get("ENTENTE_BIN"):
        return
    done = subprocess.run(["go", "build", "-o", BIN, "./cmd/entente"], capture_output=True, text=True)
    need(done.returncode == 0, "build failed: " + done.stderr[-150:])


def until(what, check, seconds=20):
    end, last = time.time() + seconds, None
    while time.time() < end:
        try:
            if result := check():
                return result
        except (OSError, ValueError) as error:
            last = error
        time.sleep(0.1)
    need(False, f"{what}: not within {seconds} s ({last})")


class Network:
    def __init__(self, cluster, name, info):
        self.cluster, self.name, self.urls = cluster, name, info["urls"]
        self.levels, self.token = info["levels"], info["operator_token"]
        self.tls = ssl.create_default_context(cafile=info["ca"]) if info.get("ca") else None

    def raw(self, path, body=None, token=None, url=None, **query):
        address = (url or self.urls[0]) + path + ("?" + urllib.parse.urlencode(query) if query else "")
        headers = {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"}
        request = urllib.request.Request(address, body and json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request, timeout=10, context=self.tls) as reply:
            return reply.read()

    def call(self, *args, **kwargs):
        return json.loads(self.raw(*args, **kwargs))

    def fact(self, thing, url=None):
        return self.call("/v1/fact", url=url, thing=thing, attribute="status")

    def held(self, url=None):
        return [json.loads(line) for line in self.raw("/v1/observations", url=url).splitlines()]

    def source(self, name, level=-1, clock_error=0):
        body = {"name": name, "authority": self.name + " office", "level": self.levels[level]}
        return Source(self, name, self.call("/v1/sources", body)["token"], clock_error)


class Source:
    def __init__(self, network, name, token, clock_error):
        self.network, self.name, self.token, self.clock_error, self.seq = network, name, token, clock_error, 0

    def clock(self):
        now = time.time() + self.network.cluster.advanced + self.clock_error
        return datetime.datetime.fromtimestamp(now, datetime.timezone.utc).isoformat(timespec="milliseconds")

    def report(self, things, value, urls=(None,), **extra):
        """Sends one batch to each of urls, as a retrying device would, and returns the saved ids."""
        token = self.network.call("/v1/time", token=self.token, url=urls[0])["token"]
        body = {"boot": "b1", "time_token": token, "time_token_at": self.clock(), "observations": []}
        for thing in things:
            self.seq += 1
            body["observations"].append(
                {"seq": self.seq, "thing": thing, "attribute": "status", "value": value, "observed_at": self.clock(), **extra})
        for url in urls:
            reply = self.network.call("/v1/observations", {**body, "sent_at": self.clock()}, self.token, url)
            need(all("id" in r for r in reply["results"]), f"not saved: {reply['results'][0]}")
        return [r["id"] for r in reply["results"]]


class Cluster:
    def __init__(self, folder, info):
        self.folder, self.nodes, self.advanced = folder, info["nodes"], 0
        self.networks = [Network(self, name, n) for name, n in sorted(info["networks"].items())]

    def fault(self, *words):
        subprocess.run([BIN, "fault", "--dir", self.folder, *words], check=True, capture_output=True)

    def advance(self, minutes):
        self.fault("advance", f"{minutes}m")
        self.advanced += 60 * minutes

    def stores(self, network):
        return [n for n in self.nodes if n["network"] == network.name and n["role"] == "store"]

    def merged(self, total):
        def same():
            all_ = [n.call("/v1/status", url=u) for n in self.networks for u in n.urls]
            views = {(s["picture_digest"], s["policy_version"], sum(s["observations"].values())) for s in all_}
            return len(views) == 1 and views.pop()[2] == total
        until(f"one picture of {total} observations", same)


@contextlib.contextmanager
def up(*flags):
    build()
    folder = tempfile.mkdtemp(prefix="entente-case-")
    process = subprocess.Popen([BIN, "up", "--empty", "--dir", folder, *flags],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
    try:
        yield Cluster(folder, until("cluster.json", lambda: json.load(open(folder + "/cluster.json"))))
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(4)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        shutil.rmtree(folder, ignore_errors=True)
