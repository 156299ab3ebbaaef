"""Three networks of real processes on loopback, the faults that can strike them, and clients that record every call."""
import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse

now = time.time
PADDING = re.compile(r"~[0-9a-f]{200,}")


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def add(self, event, **fields):
        line = PADDING.sub("", json.dumps({"event": event, "t1": now(), **fields}))
        with self.lock:
            print(line, file=self.file, flush=True)


class World:
    def __init__(self, binary, folder, record, seed):
        self.binary, self.folder, self.record, self.seed = binary, folder, record, seed
        self.nodes, self.cuts, self.lock, self.failed = [], set(), threading.Lock(), False
        self.pool = concurrent.futures.ThreadPoolExecutor(300)
        self.nets = [Net(self, "norvale", 3), Net(self, "tessaly", 4), Net(self, "ostia", 3)]
        self.lines = [Line(a, b, g, 9000 + 100 * i + 10 * j + g) for i, a in enumerate(self.nets) for j, b in enumerate(self.nets[:i]) for g in range(2)]

    def start(self, settings="", tap=None):
        for net in self.nets:
            net.found(settings)
        for line in self.lines:
            line.tap = tap and tap(line)
        first, treaty = self.nets[0], self.folder + "/treaty.toml"
        with open(treaty, "w") as f:
            f.write(self.must("treaty", "draft", first.folder, *[n.folder + "/root.pub" for n in self.nets[1:]], "--offline"))
        for net in self.nets:
            self.must("treaty", "sign", net.folder, treaty, "--offline")
        for net in self.nets:
            for other in net.others():
                self.must("treaty", "adopt", net.folder, f"{other.folder}/{other.name}.public", "--offline")
            for store in net.stores:
                self.must("provision", store.folder)
        for node in self.nodes:
            node.start()
        for net in self.nets:
            net.whole()

    def run(self, *words, net=None):
        env = {"ENTENTE_URL": ",".join(s.url for s in net.stores), "ENTENTE_TOKEN": net.operator.token} if net else {}
        return subprocess.run([(net or self).binary, *words], capture_output=True, text=True, env={**os.environ, **env}, timeout=200)

    def must(self, *words, net=None):
        done = self.run(*words, net=net)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.stderr}")
        return done.stdout

    def wait(self, what, holds, seconds=150):
        t0 = now()
        while not (held := holds()) and now() < t0 + seconds:
            time.sleep(0.3)
        self.record.add("wait", t0=t0, what=what, held=bool(held))
        return held

    def spawn(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception as error:
                self.record.add("wait", t0=now(), what=f"the load's own {work.__name__}: {error!r}", held=False)
                self.failed = True
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    @contextlib.contextmanager
    def cut(self, these, those, both=True):
        """Drops the calls of some nodes to others. The packet filter knows a node by its group."""
        pairs = {(a, b) for a in these for b in those if a is not b}
        pairs |= {(b, a) for a, b in pairs if both}
        self.filter(self.cuts.update, pairs)
        yield
        self.filter(self.cuts.difference_update, pairs)

    def filter(self, change, pairs):
        with self.lock:
            change(pairs)
            rules = "".join(f"meta skgid {a.port} tcp dport {b.port} drop;" for a, b in self.cuts)
            script = "table ip t {}\ndelete table ip t\ntable ip t { chain c { type filter hook output priority 0; %s }; }\n"
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input=script % rules)


class Node:
    def __init__(self, net, name):
        self.world, self.name, self.folder = net.world, name, f"{net.folder}/nodes/{name}"
        self.net, self.port, self.process = net, 7000 + 10 * len(self.world.nodes), None
        self.url, self.log = f"http://127.0.0.1:{self.port + 2}", f"{net.folder}-{name}.log"
        self.world.nodes.append(self)

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([self.net.binary, "serve", self.folder], stderr=log, group=self.port, env={"GOMAXPROCS": "2", **os.environ})

    def stop(self):
        self.process.terminate()
        self.process.wait(60)
        self.process = None

    def kill(self):
        if process := self.process:
            self.world.record.add("wait", t0=now(), what=f"{self.folder} runs until it is killed", held=process.poll() is None, code=process.returncode)
            self.process = None
            process.kill()
            process.wait()

    @contextlib.contextmanager
    def dead(self, wiped=False):
        self.kill()
        if wiped:
            shutil.rmtree(self.folder + "/data")
            os.mkdir(self.folder + "/data")
        yield
        self.start()

    @contextlib.contextmanager
    def paused(self):
        self.process.send_signal(signal.SIGSTOP)
        yield
        self.process.send_signal(signal.SIGCONT)


class Line:
    """Carries one gateway's link to another's. It is down while anyone holds it so, and slow while it has a rate."""

    def __init__(self, dialler, listener, gateway, port):
        self.dialler, self.listener, self.gateway, self.port = dialler, listener, gateway, port
        self.ends, self.holds, self.bytes_a_second, self.tap = {dialler, listener}, [], None, None
        threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()

    def accept(self, server):
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        while True:
            near, far = server.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
            if self.holds or far.connect_ex(("127.0.0.1", self.listener.gateways[self.gateway].port + 1)):
                near.close()
                far.close()
                continue
            threading.Thread(target=self.join, args=(near, far), daemon=True).start()

    def join(self, *ends):
        with contextlib.suppress(OSError):
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            near, far = self.tap.open(*ends) if self.tap else ends
            threading.Thread(target=self.pump, args=(far, near), daemon=True).start()
            self.pump(near, far)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(2048 if self.bytes_a_second else 65536)) and not self.holds:
                sink.sendall(data)
                if rate := self.bytes_a_second:
                    time.sleep(len(data) / rate)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    @contextlib.contextmanager
    def down(self):
        self.holds.append(True)
        yield
        self.holds.pop()

    @contextlib.contextmanager
    def slow(self, bytes_a_second):
        self.bytes_a_second = bytes_a_second
        yield
        self.bytes_a_second = None


@contextlib.contextmanager
def together(faults):
    with contextlib.ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        yield


class Net:
    def __init__(self, world, name, stores):
        self.world, self.name, self.folder, self.binary = world, name, f"{world.folder}/{name}", world.binary
        self.apart = []  # when all its lines were down, to keep it from some history
        self.stores, self.gateways = [Node(self, f"s{i}") for i in range(stores)], [Node(self, f"g{i}") for i in range(2)]

    def others(self):
        return [n for n in self.world.nets if n is not self]

    def lines(self, other=None):
        return [line for line in self.world.lines if {self, other or self} <= line.ends]

    def found(self, settings):
        with open(self.folder + ".toml", "w") as f:
            for s in self.stores:
                f.write(f'[[store]]\nname = "{s.name}"\naddress = "127.0.0.1:{s.port}"\nurl = "{s.url}"\n')
            for i, g in enumerate(self.gateways):
                dials = ",".join(f'{{network = "{l.listener.name}", address = "127.0.0.1:{l.port}"}}' for l in self.lines() if (l.dialler, l.gateway) == (self, i))
                f.write(f'[[gateway]]\nname = "{g.name}"\naddress = "127.0.0.1:{g.port}"\nlink = "127.0.0.1:{g.port + 1}"\npartner = [{dials}]\n')
        self.world.must("found", self.folder, self.folder + ".toml")
        for s in self.stores:
            with open(s.folder + "/node.toml", "r+") as f:
                rest = f.read()
                f.seek(0)
                f.write(settings + rest)
        with open(self.folder + "/operator.token") as f:
            self.operator = Client(self, "operator", f.read().strip())

    def whole(self):
        return self.world.wait(f"every store of {self.name} is ready", lambda: all(self.operator.peek("/readyz", at=s)[0] == 200 for s in self.stores))

    def enrol(self, name, **more):
        level = self.operator.insist("/v1/treaty")["levels"][self.name][-2]["name"]
        body = {"name": name, "authority": self.name + " office", "level": level, "request": name * 8, **more}
        return Client(self, name, self.operator.insist("/v1/sources", body)["token"])

    def reader(self, name):
        return Client(self, name, self.operator.token)


class Client:
    def __init__(self, net, name, token):
        self.net, self.name, self.token = net, name, token
        self.random = random.Random(f"{net.world.seed} {net.name} {name}")

    def send(self, store, path, body, query, timeout):
        link = http.client.HTTPConnection("127.0.0.1", store.port + 2, timeout=timeout)
        try:
            link.request("GET" if body is None else "POST", path + "?" + urllib.parse.urlencode({k: v for k, v in query.items() if v != ""}),
                         body and json.dumps(body), {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"})
            reply = link.getresponse()
            text = reply.read().decode("utf-8-sig", "replace")
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()
        fresh = json.loads(reply.headers.get("Entente-Freshness", "{}"))
        if reply.status == 200 and path == "/v1/observations" and body is None:
            return 200, {**fresh, "observations": [json.loads(line) for line in text.splitlines()]}
        return reply.status, {**fresh, **(json.loads(text) if text[:1] == "{" and (path != "/v1/audit" or reply.status != 200) else {"text": text})}

    def peek(self, path, at=None, **query):
        """Makes a call that only steers the run, and is not recorded."""
        return self.send(at or self.random.choice(self.net.stores), path, None, query, 5)

    def call(self, path, body=None, at=None, tag="", **query):
        """Returns the status, which is 0 if no answer came, and the answer."""
        store, t0 = at or self.random.choice(self.net.stores), now()
        status, answer = self.send(store, path, body, query, 40)
        query.pop("cursor", None)
        self.net.world.record.add("call", t0=t0, net=self.net.name, store=store.name, who=self.name, path=path, query=query, body=body, tag=tag,
                                  status=status, answer={k: v for k, v in answer.items() if k != "cursor"})
        return status, answer

    def soon(self, *args, patience=1.5, **more):
        """Makes a call that the client gives up on. It stays open, and its late answer is recorded too."""
        try:
            return self.net.world.pool.submit(self.call, *args, **more).result(patience)
        except concurrent.futures.TimeoutError:
            return 0, {}

    def insist(self, *args, **more):
        for _ in range(600):
            status, answer = self.soon(*args, **more)
            if status not in (0, 429, 503) and not any(r.get("retry") for r in answer.get("results", ())):
                return answer
            time.sleep(0.25)
        raise RuntimeError(f"{args[0]} has no answer: {status} {answer}")
