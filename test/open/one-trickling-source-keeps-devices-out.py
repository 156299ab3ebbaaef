"""One source of the lowest level opens 1,500 connections to a store of 256 MiB, starts a batch on each, and sends a byte a second on each. No one source can take
a store's capacity for calls, so a crew that connects ten times in 20 s must get most of its closures saved there. CONTROL=1 opens 500."""
import os, sys
from histories import *

import socket, threading

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with lab("--networks", "norvale", "--memory", "256MiB") as c:
    n, = c.networks
    hub, crew, slow = Caller(n, "hub", 0), Caller(n, "crew"), []

    def trickle():
        while True:
            for s in slow[:]:
                with contextlib.suppress(OSError):
                    s.send(b" ")
            time.sleep(1)
    threading.Thread(target=trickle, daemon=True).start()

    def connect(count):
        for _ in range(count):
            with contextlib.suppress(OSError):
                s = socket.create_connection(("127.0.0.1", int(n.urls[0].split(":")[2])), 5)
                s.sendall(f"POST /v1/observations HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {hub.token}\r\nContent-Length: 900\r\n\r\n{{".encode())
                slow.append(s)
    connect(500 if CONTROL else 1500)
    answers = []
    for seq in range(1, 11):
        connect(20), time.sleep(2)
        answers.append(crew.ask("/v1/observations", {"boot": "b1", "observations": [row(seq, f"road/{seq}", "closed")]}, timeout=5))
    saved = sum(status == 200 and "id" in body["results"][0] for status, body in answers)
    need(saved >= 8, f"{saved} of the crew's 10 closures were saved; the last call got {answers[-1]!s:.100}, and the operator's /v1/health gets {Caller(n).ask('/v1/health', timeout=5)[0] or 'no answer'}")
print(f"{saved} of 10 closures were saved")
