"""What the cases about crashes, limits and guards share."""
import glob, re
from stress import *


def token_of(network, role, name=None, level=-1):
    body = {"name": name or role + "-1", "role": role}
    if role != "reader":
        body.update(authority="office", level=network.levels[level])
    return Conn(network.urls[0], network.token).json("/v1/sources", body)["token"]


def ring(lon, lat, radius, points):
    some = [[round(lon + radius * math.cos(j * 2 * math.pi / points), 6), round(lat + radius * math.sin(j * 2 * math.pi / points), 6)] for j in range(points)]
    return some + some[:1]


def area_file(**shapes):
    return {"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"name": n}, "geometry": g} for n, g in shapes.items()]}


def polygon(*rings):
    return {"type": "Polygon", "coordinates": list(rings)}


def processes(c):
    return {n["name"]: pid(c, n) for n in c.nodes if n["role"] == "store"}


def ended(c, before):
    """The stores whose processes have ended since processes() gave before."""
    return [name for name, now in processes(c).items() if now != before[name]]


@contextlib.contextmanager
def receiver(heard=None):
    """Yields the URL of a webhook's receiver that takes everything, and adds each body to heard."""
    import http.server

    class Taker(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            ([] if heard is None else heard).append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204), self.end_headers()

        def log_message(self, *_):
            pass
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Taker)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    try:
        yield f"http://127.0.0.1:{server.server_port}/"
    finally:
        server.shutdown()
