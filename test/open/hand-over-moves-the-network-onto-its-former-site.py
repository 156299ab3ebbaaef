"""After the night's backup, Norvale grows from three stores to six. The site is given up for lost, and is rebuilt from that backup with --take-over. Crews close roads at the new site.
The old machines come back. As docs/runbooks/lost-data.md says, each is told with `sync --url`, so that "it hands over its reports, and serves no more", and they are then switched off.
The new site must go on serving, and still have every report that it saved. CONTROL=1 leaves out the growth."""
import copy
from runbooks import *

with world() as w:
    n = w.running("norvale", apart=True)
    crew, first = n.enrol("crew"), n.stores[:]
    file, folder = backed_up(n), shutil.copytree(n.folder, w.top + "/copy")
    if not CONTROL:
        more = n.more(3)
        n.cli("node", "add", n.folder, n.describe(*more))
        for s in more:
            s.to_its_machine(), s.start(provision=True)
        n.settled(2)
    n.report(crew, things("bridge", 50), "closed")
    for s in n.stores:
        s.kill()
    former = [copy.copy(s) for s in n.stores]
    w.nodes += former

    n.stores = first
    shutil.rmtree(n.folder), os.rename(folder, n.folder)
    for s in first:
        s.address, s.url, s.folder = address(), "http://" + address(), f"{n.folder}/nodes/{s.name}"
    n.cli("node", "move", n.folder, n.describe(*first), "--offline", "--take-over")
    n.start()
    for words in ("sync", n.folder), ("restore", file):
        expect(words[0], lambda: n.cli(*words, check=False).returncode == 0)
    n.report(crew, things("road", 100), "closed")

    for s in former:
        s.start()
    time.sleep(8)
    for s in former:
        n.cli("sync", n.folder, "--url", s.url, check=False)  # those that have heard from the first answer 503
    time.sleep(25)
    for s in former:
        s.stop()
    time.sleep(4)

    serves = within(15, lambda: first[0].held() is not None)
    lacking = [t for t in things("road", 100) if not any(s.fact(t, stale="true").get("value") for s in first)]
    need(serves and not lacking, f"with the former machines off, the new site {'serves' if serves else 'refuses'} default reads, and {len(lacking)} of the 100 closures that it saved are missing from its stale reads")
print("the new site keeps its own reports")
