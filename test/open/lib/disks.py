"""One network, founded and served as docs/deployment.md says, with each store a process that a case can harm."""
import contextlib, json, os, random, shutil, signal, socket, subprocess, sys, tempfile, time
import entente
from entente import need, until
from load import Conn

CONTROL = bool(os.environ.get("CONTROL"))


def cli(*words, check=True):
    done = subprocess.run([entente.BIN, *words], capture_output=True, text=True)
    need(not check or done.returncode == 0, f"set-up: entente {' '.join(words[:2])}: {done.stderr.strip()[-300:]}")
    return done


def within(seconds, check):
    end = time.time() + seconds
    while not (holds := check()) and time.time() < end:
        time.sleep(0.1)
    return holds


# A loopback address of this run's own, so that a call to a store that is down reaches nobody else.
HOST, taken = "127.%d.%d.%d" % tuple(random.randrange(2, 250) for _ in range(3)), set()


def free():
    """A port below those that the system gives out, so that none is taken while its store is down."""
    while True:
        port = random.randrange(10000, 20000)
        with contextlib.suppress(OSError), socket.create_server((HOST, port)):
            if port not in taken:
                taken.add(port)
                return port


class Store:
    def __init__(self, network, name):
        self.network, self.name, self.process = network, name, None
        self.address, self.url = f"{HOST}:{free()}", f"http://{HOST}:{free()}"
        self.folder = f"{network.folder}/nodes/{name}"
        self.dir, self.log = self.folder + "/data", f"{network.top}/{name}.log"

    def toml(self):
        return f'[[store]]\nname = "{self.name}"\naddress = "{self.address}"\nurl = "{self.url}"\n'

    def start(self, *flags, under=()):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*under, entente.BIN, "serve", self.folder, *flags], stdout=log, stderr=log,
                                            env={"GOMAXPROCS": "4", **os.environ})

    def kill(self, how=signal.SIGKILL):
        if self.process:
            self.process.send_signal(how), self.process.wait()
        self.process = None

    def conn(self, token=None, timeout=20):
        return Conn(self.url, token or self.network.token, timeout)

    def ready(self):
        return self.conn(timeout=3)("/readyz")[0] == 200

    def await_ready(self, seconds=30):
        need(within(seconds, self.ready), f"set-up: {self.name} is not ready after {seconds} s")

    def held(self, **query):
        """The observations of a default read, or None if the store refuses it."""
        status, body = self.conn()("/v1/observations", **query)
        return [json.loads(line) for line in body.splitlines()] if status == 200 else None


class Network:
    def __init__(self, top, stores):
        self.top, self.folder, self.stores = top, top + "/norvale", []
        cli("found", self.folder, self.describe(stores))
        treaty = cli("treaty", "draft", self.folder, "--offline").stdout
        open(top + "/treaty.toml", "w").write(treaty)
        cli("treaty", "sign", self.folder, top + "/treaty.toml", "--offline")
        self.token = open(self.folder + "/operator.token").read().strip()

    def describe(self, count):
        """Names some more stores, and returns the file that lists them."""
        more = [Store(self, f"store-{len(self.stores) + i + 1}") for i in range(count)]
        self.stores += more
        open(self.top + "/nodes.toml", "w").write("".join(s.toml() for s in more))
        return self.top + "/nodes.toml"

    def listing(self):
        return cli("node", "list", self.folder, check=False).stdout

    def enrol(self, name, level="officer", at=None):
        body = {"name": name, "authority": "office", "level": level}
        return (at or self.stores[0]).conn().json("/v1/sources", body)["token"]


@contextlib.contextmanager
def network(stores=3, start=True):
    entente.build()
    top, n = tempfile.mkdtemp(prefix="entente-case-"), None
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
    try:
        n = Network(top, stores)
        for s in n.stores if start else ():
            cli("provision", s.folder), s.start()
        for s in n.stores if start else ():
            s.await_ready()
        yield n
    finally:
        for s in n.stores if n else ():
            s.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(top, ignore_errors=True)


def rows(things, value="open", first=1, **extra):
    return [{"seq": i, "thing": thing, "attribute": "status", "value": value, **extra} for i, thing in enumerate(things, first)]


def confirmed(store, token, batch, boot="b1"):
    """Sends a batch once, and returns the ids that were called saved."""
    status, body = store.conn(token)("/v1/observations", {"boot": boot, "observations": batch})
    return {r["id"] for r in json.loads(body)["results"] if "id" in r} if status == 200 else set()


@contextlib.contextmanager
def injecting(store, calls, what):
    """Has strace tamper with some system calls of a store, as `delay_enter=600s` or `error=EIO` says."""
    tracer = subprocess.Popen([entente.program("strace"), "-f", "-o", os.devnull, "-p", str(store.process.pid), "-e", "trace=" + calls,
                               "-e", f"inject={calls}:{what}"], stderr=subprocess.PIPE, text=True)
    try:
        need("attached" in (said := tracer.stderr.readline()), f"set-up: strace says {said!r}")
        time.sleep(0.3)
        yield
    finally:
        tracer.kill(), tracer.wait()
