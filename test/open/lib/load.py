"""Measures of processor time and memory, and a quick client, for the cases about load."""
import contextlib, datetime, http.client, json, os, random, select, socket, subprocess, sys, threading, time, urllib.parse
import entente
from entente import need, until


def lab(*flags):
    return entente.up("--gateways", "1", *flags)


def pid(c, node):
    """The process of one of this lab's nodes, or None."""
    for p in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            args = open(f"/proc/{p}/cmdline").read().split("\0")
            if c.folder in args and any(f" {node['name']} " in a for a in args):
                return int(p)


def cpu(c, nodes):
    """CPU seconds that these nodes have used."""
    fields = [open(f"/proc/{pid(c, n)}/stat").read().rsplit(")", 1)[1].split() for n in nodes]
    return sum(int(f[11]) + int(f[12]) for f in fields) / 100


def profile(c, node, what):
    places = node["dir"], f"{c.folder}/networks/{node['network']}/nodes/{node['name']}"
    files = [p + "/pprof.url" for p in places if os.path.exists(p + "/pprof.url")]
    need(files, f"no pprof.url in {places}")
    url = open(max(files, key=os.path.getmtime)).read().strip()
    return entente.urllib.request.urlopen(url + "/" + what, timeout=120).read()


class Conn:
    """One kept-alive connection. A call returns (status, body), with status 0 if the connection failed."""
    def __init__(self, url, token, timeout=120):
        self.token, self.http = token, http.client.HTTPConnection(url.split("//")[1], timeout=timeout)

    def __call__(self, path, body=None, token=None, **query):
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        if self.http.sock and select.select([self.http.sock], [], [], 0)[0]:
            self.http.close()  # the store has been restarted since the last call
        try:
            self.http.request("GET" if body is None else "POST", path + ("?" + urllib.parse.urlencode(query) if query else ""), body,
                              {"Authorization": "Bearer " + (token or self.token), "Content-Type": "application/json"})
            reply = self.http.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            self.http.close()
            return 0, repr(error).encode()

    def json(self, *args, **kwargs):
        status, body = self(*args, **kwargs)
        need(status == 200, f"{args[0]}: {status} {body[:300]}")
        return json.loads(body)

    def save(self, rows, boot="b1", token=None, **header):
        """Saves rows, sending them again as the API asks. Returns the receipt."""
        for _ in range(60):
            status, body = self("/v1/observations", {"boot": boot, "observations": rows, **header}, token)
            if status == 200 and b'"retry"' not in body:
                need(b'"error"' not in body, f"refused: {body[:300]}")
                return json.loads(body)
            need(status in (0, 200, 429, 503), f"write: {status} {body[:300]}")
            time.sleep(0.3)
        need(False, f"write: never saved: {status} {body[:300]}")


def all_saved(answer):
    """Whether a Conn's answer to a write says that every row was saved. A 200 can refuse each of them."""
    return answer[0] == 200 and all("id" in r for r in json.loads(answer[1])["results"])


def enrol(network, names, level=-1):
    op, tokens = Conn(network.urls[0], network.token), []
    for at in range(0, len(names), 10000):
        body = {"sources": [{"name": n, "authority": "office", "level": network.levels[level]} for n in names[at:at + 10000]]}
        tokens += [r["token"] for r in op.json("/v1/sources/bulk", body)["results"]]
    return tokens


def iso(t):
    return datetime.datetime.fromtimestamp(t, datetime.timezone.utc).isoformat(timespec="milliseconds")


def row(seq, thing, value="open", attribute="status", **extra):
    return {"seq": seq, "thing": thing, "attribute": attribute, "value": value, **extra}


def timed(f, *args, **kwargs):
    start = time.time()
    result = f(*args, **kwargs)
    return time.time() - start, result


def together(n, f):
    out = [None] * n
    threads = [threading.Thread(target=lambda i=i: out.__setitem__(i, f(i)), daemon=True) for i in range(n)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    return out


def restart(c, network, node, seconds=200):
    """Kills and starts a store. Returns the wall and CPU seconds until it is ready."""
    c.fault("kill", node["name"])
    start = time.time()
    subprocess.run([entente.BIN, "fault", "--dir", c.folder, "start", node["name"]], capture_output=True)
    until("ready", lambda: Conn(node["url"], network.token, 5)("/readyz")[0] == 200, seconds)
    return time.time() - start, cpu(c, [node])
