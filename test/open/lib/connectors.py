"""Field agents, brokers, proxies and webhook receivers for the cases in connectors/. All ports are free ones."""
import http.server, socket, threading
import entente
from entente import *

build()
CONTROL = bool(os.environ.get("CONTROL"))
SMALL = ("--stores", "1", "--gateways", "1")
OFFICER, SUPERVISOR = 3, 4  # levels of one class, in the first and the second network


def given(holds, otherwise):
    need(holds, "set-up: " + otherwise)


def within(seconds, check):
    """Returns what check gives, as soon as that is true, or None."""
    end = time.time() + seconds
    while time.time() < end:
        with contextlib.suppress(OSError, ValueError):
            if result := check():
                return result
        time.sleep(0.1)


def ready(what, check, seconds=30):
    return until("set-up: " + what, check, seconds)


def free_port():
    while True:  # below the range from which outgoing connections take theirs
        port = random.randrange(21000, 31000)
        with socket.socket() as s, contextlib.suppress(OSError):
            s.bind(("127.0.0.1", port))
            return port


@contextlib.contextmanager
def running(*command, log=subprocess.DEVNULL, **more):
    process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True, **more)
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def listening(port):
    ready(f"port {port}", lambda: socket.create_connection(("127.0.0.1", port)).close() or True)


@contextlib.contextmanager
def mosquitto(folder, port, *lines):
    conf = f"{folder}/mosquitto-{port}.conf"
    open(conf, "w").write("\n".join(["user root", f"listener {port} 127.0.0.1", "allow_anonymous true", *lines, ""]))
    with open(conf + ".log", "a") as log, running(program("mosquitto"), "-c", conf, log=log) as process:
        listening(port)
        yield process


def line(thing, value, **more):
    return json.dumps({"thing": thing, "attribute": "status", "value": value, **more})


def publish(port, topic, message, *flags):
    """Publishes one message, or a list of them, with QoS 1."""
    many = not isinstance(message, str)
    subprocess.run([program("mosquitto_pub"), "-h", "127.0.0.1", "-p", str(port), "-q", "1", "-t", topic, "-l" if many else "-s", *flags],
                   input="\n".join(message) + "\n" if many else message, text=True, check=True)


def shown(network, thing):
    try:
        f = network.fact(thing)
    except urllib.error.HTTPError as error:
        if error.code != 404:
            raise
        return "not reported"
    return f"{f['status']} {f['value']}" + (", queued" if f.get("rank") else "")


def saved(network):
    return sum(network.call("/v1/status")["observations"].values())


class Device:
    """An enrolled folder."""

    def __init__(self, cluster, network, name="crew", level=OFFICER, url=None):
        self.state, self.wrap = f"{cluster.folder}/{name}", []
        self.enrol(network, name, level, url)

    def enrol(self, network, name, level=OFFICER, url=None):
        self.token = network.source(name, level).token
        done = self("enrol", "--url", url or network.urls[0], "--token", self.token)
        given(done.returncode == 0, "enrol: " + done.stderr)

    def command(self, verb, *words):
        return [*self.wrap, BIN, "field", verb, "--state", self.state, *words]

    def __call__(self, verb, *words, **how):
        return subprocess.run(self.command(verb, *words), capture_output=True, text=True, **how)

    def report(self, thing, value, *flags):
        done = self("report", thing, "status", value, *flags)
        given("accepted" in done.stdout, "report: " + done.stderr)
        return done

    def status(self):
        return json.loads(self("status", "--json").stdout)

    def notices(self):
        return [n["text"] for n in self.status()["notices"]]

    def reboot(self):
        """Later commands see another boot id, as after a reboot. It needs root."""
        boot_id = tempfile.mkstemp(dir=os.path.dirname(self.state))[1]
        open(boot_id, "w").write(f"{random.getrandbits(128):032x}\n")
        self.wrap = [program("unshare"), "-m", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id]

    def log(self):
        return open(self.state + ".log").read()

    @contextlib.contextmanager
    def run(self, *flags):
        with open(self.state + ".log", "w") as log, running(*self.command("run", *flags), log=log) as process:
            yield process

    @contextlib.contextmanager
    def listen(self, port, *flags):
        with self.run("--mqtt", f"mqtt://127.0.0.1:{port}", *(flags or ("--topic", "reports/#"))) as process:
            ready("the agent subscribes", lambda: "listening to the broker" in self.log() or process.poll() is not None, 40)
            yield process

    def drain(self, seconds=30):
        with self.run():
            return within(seconds, lambda: self.status()["waiting"] == 0)


def serve(handle):
    """Serves HTTP on a free port. handle(request, body) returns a status, and perhaps headers and a body."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            answer = handle(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            status, headers, body = answer if isinstance(answer, tuple) else (answer, {}, b"")
            self.send_response(status)
            for name, value in {**headers, "Content-Length": len(body)}.items():
                self.send_header(name, str(value))
            self.end_headers()
            self.wfile.write(body)
        do_GET = do_POST

        def log_message(self, *_):
            pass
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Link:
    """A TCP relay to a local port. While rate is set, it carries that many bytes a second each way. While down, it refuses."""

    def __init__(self, target, rate=None):
        self.target, self.rate, self.down, self.connections, self.open = target, rate, False, 0, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.port = self.server.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.server.accept()
            try:
                if self.down:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.connections += 1
            self.open += [near, far]
            for pair in (near, far), (far, near):
                threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1024 if self.rate else 65536):
                time.sleep(len(data) / self.rate if self.rate else 0)
                sink.sendall(data)
        for s in source, sink:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.down = True
        while self.open:
            with contextlib.suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)


def outline(points):
    """A road's line, of about 22 bytes a point."""
    return {"type": "LineString", "coordinates": [[round(10 + i / 79190, 6), round(60 + i / 79070, 6)] for i in range(points)]}


def forward(url, request, body):
    """What a proxy answers. It hides the list of stores, as for a device that can reach them in no other way."""
    if request.path.startswith("/v1/stores"):
        return 404
    headers = {k: v for k, v in request.headers.items() if k.lower() in ("authorization", "content-type")}
    try:
        reply = urllib.request.urlopen(urllib.request.Request(url + request.path, body or None, headers))
    except urllib.error.HTTPError as error:
        reply = error
    return reply.status, {"Content-Type": reply.headers["Content-Type"]}, reply.read()
