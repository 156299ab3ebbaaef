"""What the cases in libraries/ share: workbooks with formulas and their stored results, detailed boundaries, and the manual's nginx."""
import math, re, socket, zipfile
from xml.sax.saxutils import escape, quoteattr
from entente import *

CONTROL = os.environ.get("CONTROL") == "1"
MAIN = "http://schemas.openxmlformats.org/spreadsheetml/2006/main"
REL = "http://schemas.openxmlformats.org/officeDocument/2006/relationships"
PKG = "http://schemas.openxmlformats.org/package/2006"


def given(holds, otherwise):
    need(holds, "set-up: " + otherwise)


def command(who, *words, url=None, **env):
    """Runs entente with a source's token, or a network's operator's. said has all that it printed."""
    env = {**os.environ, "ENTENTE_URL": url or getattr(who, "network", who).urls[0], "ENTENTE_TOKEN": who.token, **env}
    done = subprocess.run([BIN, *words], env=env, capture_output=True, text=True)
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


def ask(url, token, path, body=None, seconds=30, **query):
    """Returns a status and a body. The status is 0 if no answer came."""
    request = urllib.request.Request(url + path + ("?" + urllib.parse.urlencode(query) if query else ""), body and json.dumps(body).encode(),
                                     {"Authorization": "Bearer " + token, "Content-Type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=seconds) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as reply:
        return reply.code, reply.read()
    except OSError as error:
        return 0, str(error).encode()


def fact(network, thing, attribute="status"):
    """Returns a fact, or {} if nothing has been reported."""
    status, text = ask(network.urls[0], network.token, "/v1/fact", thing=thing, attribute=attribute)
    given(status in (200, 404), f"a read got {status}: {text[:200]!r}")
    return json.loads(text) if status == 200 else {}


def described(f):
    return ", ".join([f"{f['status']} {f['value']}", *["clear"] * bool(f.get("clear")), "queued" if f.get("rank") else "in no queue"]) if f else "not reported"


class Cell:
    """What a cell stores, with its formula and its number format."""

    def __init__(self, stored, formula=None, format=None):
        self.stored, self.formula, self.format = stored, formula, format


def workbook(path, sheets):
    """Each sheet is a list of rows, whose cells are a text, a number, None or a Cell."""
    formats, parts = [], []
    for rows in sheets.values():
        xml = ""
        for r, row in enumerate(rows, 1):
            xml += f'<row r="{r}">'
            for column, cell in zip("ABCDEFGHIJ", row):
                c = cell if isinstance(cell, Cell) else Cell(cell)
                if c.format and c.format not in formats:
                    formats.append(c.format)
                head = f'<c r="{column}{r}"' + (f' s="{formats.index(c.format) + 1}"' if c.format else "")
                if c.formula:
                    kind = {str: "str", bool: "b"}.get(type(c.stored), "n")
                    xml += f'{head} t="{kind}"><f>{escape(c.formula)}</f><v>{escape(str(int(c.stored) if kind == "b" else c.stored))}</v></c>'
                elif isinstance(c.stored, str):
                    xml += f'{head} t="inlineStr"><is><t>{escape(c.stored)}</t></is></c>'
                elif c.stored is not None:
                    xml += f"{head}><v>{c.stored}</v></c>"
            xml += "</row>"
        parts.append(xml)
    numbers = range(1, len(parts) + 1)
    with zipfile.ZipFile(path, "w") as z:
        types = "application/vnd.openxmlformats-officedocument.spreadsheetml"
        z.writestr("[Content_Types].xml", f'<Types xmlns="{PKG}/content-types"><Default Extension="xml" ContentType="application/xml"/>'
                   '<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>'
                   f'<Override PartName="/xl/workbook.xml" ContentType="{types}.sheet.main+xml"/></Types>')
        z.writestr("_rels/.rels", f'<Relationships xmlns="{PKG}/relationships"><Relationship Id="r1" Type="{REL}/officeDocument" Target="xl/workbook.xml"/></Relationships>')
        z.writestr("xl/workbook.xml", f'<workbook xmlns="{MAIN}" xmlns:r="{REL}"><sheets>'
                   + "".join(f'<sheet name={quoteattr(name)} sheetId="{i}" r:id="r{i}"/>' for i, name in zip(numbers, sheets)) + "</sheets></workbook>")
        z.writestr("xl/_rels/workbook.xml.rels", f'<Relationships xmlns="{PKG}/relationships"><Relationship Id="r0" Type="{REL}/styles" Target="styles.xml"/>'
                   + "".join(f'<Relationship Id="r{i}" Type="{REL}/worksheet" Target="worksheets/sheet{i}.xml"/>' for i in numbers) + "</Relationships>")
        z.writestr("xl/styles.xml", f'<styleSheet xmlns="{MAIN}"><numFmts>'
                   + "".join(f'<numFmt numFmtId="{164 + i}" formatCode={quoteattr(f)}/>' for i, f in enumerate(formats))
                   + '</numFmts><cellStyleXfs><xf numFmtId="0"/></cellStyleXfs><cellXfs><xf numFmtId="0" xfId="0"/>'
                   + "".join(f'<xf numFmtId="{164 + i}" xfId="0" applyNumberFormat="1"/>' for i in range(len(formats))) + "</cellXfs></styleSheet>")
        for i, xml in zip(numbers, parts):
            z.writestr(f"xl/worksheets/sheet{i}.xml", f'<worksheet xmlns="{MAIN}"><sheetData>{xml}</sheetData></worksheet>')


MAPPING = """format = 1
feed = "{feed}"
issuer = "self"
missing = "{missing}"
[thing]
id = "Site"
prefix = "{prefix}"
lasting = true
[time]
zone = "UTC"
accuracy = "1s"
[[attribute]]
{attribute}
"""
STATUS = 'name = "status"\ncolumn = "Value"\nvalues = { open = "open", closed = "closed" }'


def load(cluster, source, prefix, sheets, attribute=STATUS, missing="unchanged"):
    """Imports a workbook, one of whose sheets has the columns Site and Value."""
    workbook(book := f"{cluster.folder}/list.xlsx", sheets)
    mapping = write(cluster, "list.toml", MAPPING.format(feed=prefix.replace("/", "-").strip("-"), prefix=prefix, attribute=attribute, missing=missing))
    done = command(source, "import", "--as-of", "now", "-m", mapping, book)
    print(done.said, file=sys.stderr)
    return done


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return s.getsockname()[1]


@contextlib.contextmanager
def manuals_nginx(cluster, urls):
    """Runs the nginx configuration of docs/deployment.md, in the current folder, before some stores, and yields its URL.

    Only the addresses are changed, and TLS is left out, since a lab has none."""
    given(os.path.exists("docs/deployment.md"), "run this from the project's root, which has docs/deployment.md")
    given(shutil.which("nginx"), "put nginx on the PATH")
    text, port, stores = re.search(r"```nginx\n(.*?)```", open("docs/deployment.md").read(), re.S)[1], free_port(), iter(urls)
    text = re.sub(r"store-\d\.norvale\.example:\d+", lambda _: next(stores).removeprefix("http://"), text)
    text = re.sub(r" *(proxy_)?ssl_\w+ .*\n", "", text).replace("listen 443 ssl", f"listen 127.0.0.1:{port}").replace("https://", "http://").replace("Proto https", "Proto http")
    os.mkdir(folder := f"{cluster.folder}/nginx-{port}")
    places = "".join(f"{kind}_temp_path {kind};\n" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with open(folder + "/nginx.conf", "w") as f:
        f.write(f"daemon off; master_process off; pid pid; error_log error.log;\nevents {{}}\nhttp {{\naccess_log off;\n{places}{text}}}\n")
    process = subprocess.Popen(["nginx", "-p", folder, "-e", "error.log", "-c", "nginx.conf"])
    try:
        url = f"http://127.0.0.1:{port}/entente"
        until("set-up: nginx", lambda: ask(url, "", "/healthz")[0] == 200)
        yield url
    finally:
        process.kill(), process.wait()
        print(*open(folder + "/error.log").readlines()[-2:], sep="", end="", file=sys.stderr)
