"""Partitions that are large enough to keep their pictures in files, and damage to those files."""
import glob, hashlib, itertools
from recorded import *

partition = lambda thing: hashlib.sha256(thing.encode()).digest()[0]


def things_in(part, kind, count):
    return list(itertools.islice((t for i in itertools.count() if partition(t := f"{kind}/{i}") == part), count))


def run_files(store, part):
    return glob.glob(f"{store['dir']}/picture-{part:02x}-*")


def fill(c, network, parts):
    """Gives some partitions a few hundred things each, as in any large network."""
    survey, names = Caller(network, "survey"), {p: [] for p in parts}
    for i in range(256 * 600):
        names.get(partition(thing := f"pole/{i}"), []).append(thing)
    survey.save([row(seq, thing, "pole", "name") for seq, thing in enumerate(itertools.chain(*names.values()), 1)])


def await_files(c, network, parts):
    time.sleep(4)
    need(within(30, lambda: all(len(run_files(s, p)) > 1 for s in c.stores(network) for p in parts)), "set-up: the pictures have no files")
    time.sleep(2)


def spoil_runs(store, parts):
    """Changes the first byte of each."""
    for name in itertools.chain(*(run_files(store, p) for p in parts)):
        with open(name, "r+b") as f:
            first = f.read(1)
            f.seek(0), f.write(bytes([first[0] ^ 1]))
