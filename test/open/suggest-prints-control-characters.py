"""Commands print control characters in other people's text as escapes.

A partner's source gives a bridge a name with the sequence that clears a terminal's screen. An officer runs 'entente same suggest'
on a terminal, which must not be sent an escape character. With CONTROL=1 the name is plain."""
import pty
import os, sys
from limits import *


def on_terminal(*words):
    master, slave = pty.openpty()
    run, shown = subprocess.Popen([entente.BIN, *words], stdin=slave, stdout=slave, stderr=slave), b""
    os.close(slave)
    with contextlib.suppress(OSError):
        while more := os.read(master, 65536):
            shown += more
    run.wait()
    return shown


with lab() as c:
    for network, name in zip(c.networks, ["Old Mill Bridge", "Old Mill Bridge" + ("" if CONTROL else "\x1b[2J")]):
        thing, place = f"bridge/{network.name}-1", {"type": "Point", "coordinates": [10, 50]}
        Conn(network.urls[0], token_of(network, "source")).save([row(1, thing, "closed", location=place), row(2, thing, name, "name")])
    c.merged(4)
    need(b"\x1b[2J" not in on_terminal("same", "suggest", "--dir", c.folder), "same suggest sent a partner's escape sequence to the terminal")
print("no escape sequence reached the terminal")
