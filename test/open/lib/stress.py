"""What the cases about memory, large input and stalled clients share."""
import math
from load import *

CONTROL = os.environ.get("CONTROL") == "1"


def ready(holds, otherwise):
    need(holds, "set-up: " + otherwise)


def outline(i, points):
    """A flood's outline, of about 22 bytes a point."""
    ring = [[round(10 + i / 100 + math.cos(j * 2 * math.pi / points), 6), round(50 + math.sin(j * 2 * math.pi / points), 6)] for j in range(points)]
    return {"type": "Polygon", "coordinates": [ring + ring[:1]]}


class Peak:
    """Watches the stores' own memory, in MiB, without the pages of mapped files. It ends one that passes `fatal`, as a cgroup would."""
    def __init__(self, c, nodes, fatal):
        self.most, self.ended, self.fatal, self.on = 0, [], fatal, True
        self.processes = {n["name"]: pid(c, n) for n in nodes}

    def watch(self):
        while self.on:
            for name, process in self.processes.items():
                with contextlib.suppress(OSError, StopIteration):
                    now = next(int(l.split()[1]) for l in open(f"/proc/{process}/status") if l.startswith("RssAnon")) // 1024
                    self.most = max(self.most, now)
                    if now > self.fatal and name not in self.ended:
                        os.kill(process, 9), self.ended.append(name)
            time.sleep(0.01)

    def __enter__(self):
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.on = False
        self.thread.join()


MAPPING = """format = 1
feed = "shelters"
issuer = "self"
missing = "unchanged"
time = { zone = "UTC", accuracy = "10m" }
thing = { id = "Site", prefix = "shelter/" }
attribute = [{ name = "status", column = "Status", type = "text" }, { name = "free_beds", column = "Beds", type = "count" }]
"""
