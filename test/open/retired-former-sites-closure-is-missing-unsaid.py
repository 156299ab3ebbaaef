"""Norvale's site is cut off, and is rebuilt with new keys and --take-over. The old keys are retired, not as stolen, as docs/runbooks/lost-root-key.md says. The former site confirms that bridge/7 is closed,
and then comes within reach. docs/runbooks/lost-data.md: "If it confirmed them after you had left it, the network raises data_lost and shows nothing as clear". CONTROL=1 retires no key."""
import copy
from runbooks import *

with world() as w:
    n = w.running("norvale", apart=True)
    crew, file = n.enrol("crew"), backed_up(n)
    former = [copy.copy(s) for s in n.stores]
    w.nodes += former
    pause = lambda how: [s.process.send_signal(how) for s in former]
    for s in n.stores:
        s.process, s.address, s.url, s.folder = None, address(), "http://" + address(), f"{n.folder}/nodes/{s.name}"
    for s in n.stores:
        n.cli("node", "rekey", n.folder, s.name, "--offline")
    n.cli("node", "move", n.folder, n.describe(*n.stores), "--offline", "--take-over")
    pause(signal.SIGSTOP)  # the two sites never run together, which stands for the cut
    n.start()
    for words in ("sync", n.folder), ("restore", file, "--keys", n.folder):
        expect(words[0], lambda: n.cli(*words, check=False).returncode == 0)
    for s in () if CONTROL else n.stores:
        n.cli("node", "retire", n.folder, s.name)
    n.cli("report", "bridge/7", "status", "open", ENTENTE_TOKEN=crew)
    expect("an all-clear", lambda: n.store.fact("bridge/7").get("clear"))

    for s in n.stores:
        s.process.send_signal(signal.SIGSTOP)
    time.sleep(5)
    pause(signal.SIGCONT)
    at_former = lambda: n.cli("report", "bridge/7", "status", "closed", check=False, ENTENTE_TOKEN=crew, ENTENTE_URL=former[0].url)
    expect("the former site's confirming", lambda: at_former().returncode == 0, 15)
    for s in n.stores:
        s.process.send_signal(signal.SIGCONT)
    expect("the network's finding it", lambda: all("former_store_serves" in open(s.log).read() for s in n.stores))
    time.sleep(20)
    fact = n.store.fact("bridge/7")
    need(not fact.get("clear"), f"20 s after the network found a former site that had confirmed a closure, it has the bridge as {state(fact)}, and suspects no loss")
print("the network shows nothing as clear:", state(fact))
