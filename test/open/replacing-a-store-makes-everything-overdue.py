"""Fifty roads were reported open a moment ago, and are fresh for twelve hours. Stores are replaced, one at a time, with no fault.
No read may call a road overdue, and a follower of overdue facts must be sent none. CONTROL=1: no store is replaced."""
import threading
from operating import *

with world() as w:
    net = w.running("norvale")
    net.report(net.enrol("crew"), things("road", 50), "open")
    stays, stop, reads, alerts = net.stores[0], threading.Event(), [], []

    def read():
        while not stop.wait(0.002):
            fact = random.choice([s for s in net.stores if s.process]).fact(f"road/{random.randrange(50)}")
            fact.get("overdue") and reads.append(fact)

    def follow(cursor={}):
        while not stop.wait(0.01):
            if page := stays.get("/v1/changes", on="overdue", **cursor):
                cursor = {"cursor": page["cursor"]}
                alerts.extend(f for f in page["facts"] if f.get("overdue"))
    [threading.Thread(target=work, daemon=True).start() for work in (read, read, read, read, follow)]
    for i in range(1, 11):
        if os.environ.get("CONTROL") == "1":
            time.sleep(3)
        elif not (reads or alerts):
            old, (new,) = net.stores[i], net.more(1)
            net.cli("node", "replace", net.folder, old.name, net.describe(new))
            new.start(provision=True), net.settled(i + 1), time.sleep(2), old.stop()
    stop.set()
    need(stays.fact("road/7").get("clear"), "set-up: the road does not end clear")
    need(not (reads or alerts), f"{len(reads)} reads called a fresh road overdue, and the follower was sent {len(alerts)} alerts of overdue roads")
print("nothing was overdue")
