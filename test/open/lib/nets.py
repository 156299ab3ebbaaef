"""Two networks of `entente serve` processes, in network and mount namespaces of their own. Needs root, nft, tc and ENTENTE_BIN."""
import atexit, concurrent.futures, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, urllib.parse
if not os.environ.get("NETS_INSIDE"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-u", *sys.argv], {**os.environ, "NETS_INSIDE": "1"})
BIN, TOP, CONTROL = os.environ["ENTENTE_BIN"], tempfile.mkdtemp(prefix="entente-case-"), os.environ.get("CONTROL") == "1"
sh = lambda text: subprocess.run(text, shell=True, check=True)
sh("ip link set lo up mtu 1500 gso_max_size 1500")
pool = concurrent.futures.ThreadPoolExecutor(32)


def cli(*words, check=True, **env):
    done = subprocess.run([BIN, *words], capture_output=True, text=True, timeout=90, env={**os.environ, **env})
    assert not check or done.returncode == 0, f"set-up: {words}: {done.stderr}"
    return done.stdout if check else (done.returncode, done.stdout + done.stderr)


def within(seconds, check):
    end = time.time() + seconds
    while not (holds := check()) and time.time() < end:
        time.sleep(0.2)
    return holds


def drop(*rules):
    """Each node runs under a group id of its own. The filter knows its packets by that."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table ip t {}\ndelete table ip t\ntable ip t { chain c { type filter hook output priority 0; %s }; }\n" % "".join(r + " drop;" for r in rules))


def calls(these, those):
    return [f"meta skgid {a.port} tcp dport {b.port}-{b.port + 1}" for a in these for b in those if a is not b]


class Node:
    all = []

    def __init__(self, net, name):
        self.net, self.name, self.folder, self.process, self.port = net, name, f"{net.folder}/nodes/{name}", None, 7000 + 10 * len(Node.all)
        self.disk, self.log, self.url = self.folder + "/data", f"{TOP}/{net.name}-{name}.log", f"http://127.0.0.1:{self.port + 2}"
        Node.all.append(self)

    def start(self, *flags):
        self.process = subprocess.Popen([BIN, "serve", self.folder, *flags], stderr=open(self.log, "a"), group=self.port, env={"GOMAXPROCS": "2", **os.environ})

    def kill(self, how=signal.SIGKILL):
        self.process and (self.process.send_signal(how), self.process.wait())
        self.process = None

    def fill(self):
        subprocess.run(f"cat /dev/zero > {self.disk}/junk", shell=True, capture_output=True)

    def free(self):
        os.remove(self.disk + "/junk")

    def ready(self):
        return self.call("/readyz", timeout=3)[0] == 200

    def call(self, path, body=None, token=None, timeout=20, **query):
        conn = http.client.HTTPConnection("127.0.0.1", self.port + 2, timeout=timeout)
        try:
            conn.request("GET" if body is None else "POST", path + "?" + urllib.parse.urlencode(query), None if body is None else json.dumps(body),
                         {"Authorization": "Bearer " + (token or self.net.token), "Content-Type": "application/json"})
            reply = conn.getresponse()
            data = reply.read()
            return reply.status, [json.loads(l) for l in data.splitlines()] if reply.headers.get("Entente-Freshness") else json.loads(data) if data[:1] == b"{" else {}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"detail": repr(error)}
        finally:
            conn.close()

    def sure(self, *args, **more):
        assert within(40, lambda: self.__dict__.update(last=self.call(*args, **more)) or self.last[0] == 200), f"set-up: {args[0]}: {self.last}"
        return self.last[1]

    def cli(self, *words):
        return cli(*words, check=False, ENTENTE_URL=self.url, ENTENTE_TOKEN=self.net.token)

    def fact(self, thing, **more):
        return self.call("/v1/fact", thing=thing, attribute="status", **more)[1]

    def say(self, things, value="closed", token=None, timeout=20, **more):
        """Sends one batch once. Returns the things that were saved, and the answer."""
        first, self.net.seq, token = self.net.seq, self.net.seq + len(things), token or self.net.crew
        rows = [{"seq": first + i, "thing": t, "attribute": "status", "value": value() if callable(value) else value, **{k: v() if callable(v) else v for k, v in more.items()}} for i, t in enumerate(things)]
        status, a = self.call("/v1/observations", {"boot": "b1", "time_token": self.call("/v1/time")[1].get("token", ""), "observations": rows}, token, timeout)
        return [t for t, r in zip(things, a.get("results", ())) if "id" in r], a


class Net:
    def __init__(self, name, stores, gateways, partner=None):
        self.name, self.folder, self.seq = name, f"{TOP}/{name}", 1
        self.s, self.g = [Node(self, f"s{i}") for i in range(stores)], [Node(self, f"g{i}") for i in range(gateways)]
        text = "".join(f'[[store]]\nname = "{s.name}"\naddress = "127.0.0.1:{s.port}"\nurl = "{s.url}"\n' for s in self.s)
        for i, g in enumerate(self.g):
            text += f'[[gateway]]\nname = "g{i}"\naddress = "127.0.0.1:{g.port}"\nlink = "127.0.0.1:{g.port + 1}"\n' + (
                f'partner = [{{ network = "{partner.name}", address = "127.0.0.1:{partner.g[i].port + 1}" }}]\n' if partner else "")
        open(TOP + "/nodes.toml", "w").write(text)
        cli("found", self.folder, TOP + "/nodes.toml")
        self.token = open(self.folder + "/operator.token").read().strip()

    def enrol(self, name, level=-2):
        return self.s[0].sure("/v1/sources", {"name": name, "authority": "office", "level": self.s[0].sure("/v1/treaty")["levels"][self.name][level]["name"]})["token"]


def two(stores=3, gateways=2, small_disks=False, prepare=id):
    n = Net("norvale", stores, gateways)
    t = Net("tessaly", 3, gateways, n)
    open(TOP + "/first.toml", "w").write(cli("treaty", "draft", n.folder, t.folder + "/root.pub", "--offline"))
    cli("treaty", "sign", n.folder, TOP + "/first.toml", "--offline")
    cli("treaty", "sign", t.folder, TOP + "/first.toml", "--offline", "--with", n.folder + "/norvale.public")
    cli("treaty", "adopt", n.folder, t.folder + "/tessaly.public", "--offline")
    prepare(n)
    for s in n.s + t.s:
        small_disks and sh(f"mkdir -p {s.disk}; mount -t tmpfs -o size={getattr(s, 'size', 300)}m,mode=700 tmpfs {s.disk}")
        cli("provision", s.folder)
    [node.start() for node in Node.all]
    assert within(60, lambda: all(s.ready() for s in n.s + t.s)), "set-up: not ready"
    for net, other in (n, t), (t, n):
        net.crew = net.enrol("crew")
        assert within(40, lambda: net.s[0].sure("/v1/status")["imports"][other.name]["as_of"]), "set-up: no link"
    return n, t


def line():
    """Three networks, of which the second relays."""
    nets = []
    for name in "norvale", "tessaly", "ormond":
        nets.append(Net(name, 3, 1, *nets[-1:]))
    open(TOP + "/first.toml", "w").write(cli("treaty", "draft", nets[0].folder, *(n.folder + "/root.pub" for n in nets[1:]), "--offline"))
    [cli("treaty", "sign", n.folder, TOP + "/first.toml", "--offline", *["--with", nets[0].folder + "/norvale.public"] * (n is not nets[0])) for n in nets]
    [cli("treaty", "adopt", n.folder, f"{m.folder}/{m.name}.public", "--offline") for n in nets for m in nets if m is not n]
    for s in (stores := [s for n in nets for s in n.s]):
        sh(f"mkdir -p {s.disk}; mount -t tmpfs -o size=100m,mode=700 tmpfs {s.disk}"), cli("provision", s.folder)
    [node.start() for node in Node.all]
    assert within(60, lambda: all(s.ready() for s in stores)), "set-up: not ready"
    for n in nets:
        n.crew = n.enrol("crew")
        assert within(60, lambda: all(i["as_of"] for i in n.s[0].sure("/v1/status")["imports"].values())), "set-up: no link"
    return nets


def end(ok, text):
    print(text)
    sys.exit(not ok)


@atexit.register
def clean_up():
    [node.kill() for node in Node.all]
    subprocess.run(["umount", "-l", *(node.disk for node in Node.all)], capture_output=True)
    shutil.rmtree(TOP, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(124))
