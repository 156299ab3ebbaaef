"""Networks that are founded, joined and run with the operator's own commands, as docs/deployment.md says. Each node is a process."""
import contextlib, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time
import entente
from entente import need
from load import Conn

CONTROL = bool(os.environ.get("CONTROL"))
NEW, taken = entente.BIN, set()


def within(seconds, check):
    end = time.time() + seconds
    while not (holds := check()) and time.time() < end:
        time.sleep(0.2)
    return holds


def expect(what, check, seconds=40):
    holds = within(seconds, check)
    need(holds, f"set-up: {what}: not within {seconds} s")
    return holds


def address():
    """One below those that the system gives out, so that none is taken while its node is down."""
    while True:
        port = random.randrange(20000, 30000)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            if port not in taken:
                taken.add(port)
                return f"127.0.0.1:{port}"


def said(done):
    return " ".join((done.stdout + done.stderr).split())


class Node:
    def __init__(self, network, name, dials=None):
        self.network, self.name, self.dials, self.process = network, name, dials, None
        self.address, self.url = address(), "http://" + address()
        self.folder = f"{network.folder}/nodes/{name}"
        network.world.nodes.append(self)

    dir = property(lambda self: self.folder + "/data")
    log = property(lambda self: f"{self.network.folder}-{self.name}.log")

    def toml(self):
        if self.dials is None:
            return f'[[store]]\nname = "{self.name}"\naddress = "{self.address}"\nurl = "{self.url}"\n'
        partners = ", ".join(f'{{network = "{n.name}", address = "{n.link}"}}' for n in self.dials)
        return f'[[gateway]]\nname = "{self.name}"\naddress = "{self.address}"\nlink = "{self.network.link}"\npartner = [{partners}]\n'

    def to_its_machine(self):
        """Runs it from a copy of its folder, which later commands do not keep up to date."""
        self.folder = shutil.copytree(self.folder, tempfile.mkdtemp(dir=self.network.world.top) + "/" + self.name)

    def start(self, binary=None, provision=False):
        if provision and self.dials is None:
            self.network.cli("provision", self.folder)
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([binary or self.network.binary, "serve", self.folder], stdout=log, stderr=log, env={"GOMAXPROCS": "2", **os.environ})

    def stop(self, how=signal.SIGTERM):
        if self.process:
            self.process.send_signal(how), self.process.wait()
        self.process = None

    def kill(self):
        self.stop(signal.SIGKILL)

    def wipe(self):
        self.kill(), shutil.rmtree(self.dir), os.mkdir(self.dir)

    def call(self, path, body=None, token=None, **query):
        """Returns the status, and the body as JSON where it is that."""
        status, text = Conn(self.url, token or self.network.token, 20)(path, body, **query)
        try:
            return status, json.loads(text)
        except ValueError:
            return status, text.decode(errors="replace")

    def get(self, *args, **kwargs):
        status, body = self.call(*args, **kwargs)
        return body if status == 200 else None

    def ready(self):
        return Conn(self.url, "none", 3)("/readyz")[0] == 200

    def fact(self, thing, attribute="status", **query):
        return self.get("/v1/fact", thing=thing, attribute=attribute, **query) or {}

    def held(self, **query):
        """The observations of a default read, or None if it is refused."""
        status, text = Conn(self.url, self.network.token, 30)("/v1/observations", **query)
        return [json.loads(line) for line in text.splitlines()] if status == 200 else None

    def count(self, origin):
        return (self.get("/v1/status") or {}).get("observations", {}).get(origin, 0)


class Network:
    def __init__(self, world, name, stores, dials, binary, gateway):
        self.world, self.name, self.binary, self.link, self.seq = world, name, binary, address(), 0
        self.folder, self.stores = f"{tempfile.mkdtemp(dir=world.top)}/{name}", []
        self.gateways = [Node(self, "gateway-1", dials)] if gateway else []
        self.cli("found", self.folder, self.describe(*self.more(stores), *self.gateways))

    nodes = property(lambda self: self.stores + self.gateways)
    token = property(lambda self: open(self.folder + "/operator.token").read().strip())
    public = property(lambda self: f"{self.folder}/{self.name}.public")
    store = property(lambda self: next(s for s in self.stores if s.process))

    def more(self, count):
        new = [Node(self, f"store-{len(self.stores) + i + 1}") for i in range(count)]
        self.stores += new
        return new

    def describe(self, *nodes):
        return self.world.file("".join(n.toml() for n in nodes))

    def env(self):
        token = {"ENTENTE_TOKEN": self.token} if os.path.exists(self.folder + "/operator.token") else {}
        return {**os.environ, "GOMAXPROCS": "2", "ENTENTE_URL": ",".join(s.url for s in self.stores if s.process), **token}

    def cli(self, *words, check=True, binary=None, **env):
        done = subprocess.run([binary or self.binary, *words], capture_output=True, text=True, env={**self.env(), **env})
        need(not check or done.returncode == 0, f"set-up: entente {' '.join(words[:2])} at {self.name}: {said(done)[-400:]}")
        return done

    def treaty(self, verb, *words, **kwargs):
        offline = () if any(s.process for s in self.stores) else ("--offline",)
        return self.cli("treaty", verb, self.folder, *words, *offline, **kwargs)

    def start(self, provision=False):
        for n in self.nodes:
            n.start(provision=provision)
        self.await_ready()

    def await_ready(self):
        up = lambda: [s for s in self.stores if s.process]
        within(40, lambda: all(s.ready() for s in up()) or any(s.process.poll() is not None for s in up()))
        for s in up():
            need(within(5, s.ready), f"set-up: {s.name} of {self.name} is not ready: {open(s.log).read()[-300:]!r}")

    def stop(self):
        for n in self.nodes:
            n.stop()

    def upgrade(self):
        self.stop()
        self.binary = NEW
        self.start()

    def lose_every_disk(self):
        """Up to the restore, this is what docs/operations.md says to do."""
        running = [n for n in self.nodes if n.process]
        for n in running:
            n.kill()
        for n in running:
            n.dials is None and n.wipe()
            n.start()
        self.await_ready()
        self.cli("sync", self.folder)

    def settled(self, version):
        expect(f"map {version}", lambda: f"Map {version} is settled" in self.cli("node", "list", self.folder, check=False).stdout, 60)

    def version(self):
        return (self.store.get("/v1/treaty") or {}).get("version")

    def enrol(self, name, level=-1, at=None, **more):
        text = self.treaty("show").stdout.split(f'[[member]]\nname = "{self.name}"')[-1].split("[[member]]")[0]
        levels = re.findall(r'\{ *name = "([^"]+)"', text)
        body = {"name": name, "authority": "office", "level": levels[level] if isinstance(level, int) else level, **more}
        return expect("an enrolment", lambda: (at or self.store).get("/v1/sources", body))["token"]

    def rows(self, things, value, **extra):
        self.seq += len(things)
        return [{"seq": self.seq - i, "thing": t, "attribute": "status", "value": value, **extra} for i, t in enumerate(reversed(things))][::-1]

    def report(self, token, things, value, at=None, **extra):
        return [r["id"] for r in Conn((at or self.store).url, token).save(self.rows(things, value, **extra))["results"]]


class World:
    def __init__(self, top):
        self.top, self.nodes = top, []

    def file(self, text):
        with tempfile.NamedTemporaryFile("w", dir=self.top, suffix=".toml", delete=False) as f:
            f.write(text)
        return f.name

    def release(self, commit):
        """The program of an earlier release: entente-COMMIT on the PATH, or else built from the repository's history."""
        if found := shutil.which("entente-" + commit):
            return found
        folder = tempfile.mkdtemp(dir=self.top)
        done = subprocess.run(f"git archive {commit} | tar -xC {folder} && go build -C {folder} -o entente ./cmd/entente", shell=True, capture_output=True, text=True)
        need(done.returncode == 0, f"set-up: building {commit}: {said(done)[-300:]}")
        return folder + "/entente"

    def found(self, name, stores=3, dials=(), binary=NEW, gateway=True):
        return Network(self, name, stores, list(dials), binary, gateway)

    def draft(self, by, join=(), without=()):
        """The next treaty, as `treaty draft` writes it, less some members."""
        text = by.treaty("draft", *(n.folder + "/root.pub" for n in join)).stdout
        for n in without:
            text = re.sub(r'\[\[member\]\]\nname = "%s"\n.*?\n\]\n' % n.name, "", text, flags=re.S)
            text = text.replace(f'by = ["{n.name}"]', f'by = ["{by.name}"]')
        return self.file(text + f"# {random.random()}\n")

    def agree(self, draft, *networks, without=()):
        """Each signs, and the signatures go round by file."""
        for n in networks:
            flags = [w for m in without for w in ("--without", m.name)] + ([] if n is networks[0] else ["--with", networks[0].public])
            n.treaty("sign", draft, *flags)
        for n in networks:
            for other in networks:
                n is other or n.treaty("adopt", other.public)

    def running(self, *names, stores=3, binary=NEW, apart=False):
        """Networks under one treaty, each linked to all the others. With apart, each node runs from a copy of its folder."""
        all_ = []
        for name in names:
            all_.append(self.found(name, stores, all_, binary, len(names) > 1))
        self.agree(self.draft(all_[0], all_[1:]), *all_)
        for n in all_:
            for node in n.nodes if apart else ():
                node.to_its_machine()
            n.start(provision=True)
        return all_ if len(all_) > 1 else all_[0]


@contextlib.contextmanager
def world():
    entente.build()
    w = World(tempfile.mkdtemp(prefix="entente-case-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
    try:
        yield w
    finally:
        for n in w.nodes:
            n.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(w.top, ignore_errors=True)


def things(kind, count, first=0):
    return [f"{kind}/{i}" for i in range(first, first + count)]


def shown(fact):
    return f"{fact.get('status')} {fact.get('value')}, rank {fact.get('rank', 0)}"
