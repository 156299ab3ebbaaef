"""Sharing rules, leaving and drives, on top of crossing.py."""
import re, shutil
from crossing import *


def attempt(*words):
    """Returns a command's exit status, and all that it printed."""
    done = subprocess.run([entente.BIN, *words], capture_output=True, text=True)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def within(seconds, check):
    end = time.time() + seconds
    while not (holds := check()) and time.time() < end:
        time.sleep(0.3)
    return holds


def share(side, kind, audience):
    return run("share", "set", side.folder, "--kind", kind, "--with", audience)


def caught_up(reader, origin, seconds=60):
    """Waits until a reader's import point has passed all that an origin has saved."""
    since = origin.now()
    until(f"set-up: the import point of {origin.name} at {reader.name}", lambda: past(reader.of(origin)["as_of"], since), seconds)


def partial(reader, origin):
    return reader.of(origin).get("partial") or []


def version(side):
    return side.op.json("/v1/treaty")["version"]


def alarms(side):
    return side.op.json("/v1/alarms").get("alarms") or []


def publish(c, side, folder):
    """Hands what an offline folder has signed to the running network."""
    return attempt("publish", folder + "/documents", "--dir", c.folder, "--network", side.name)


def rule(officer, thing, value, **more):
    """Rules on all the inputs that the officer's network shows. With no value, it takes back that officer's rulings."""
    seen = officer.side.read(thing)["inputs_digest"]
    return officer.conn.json("/v1/rulings", {"thing": thing, "attribute": "status", "reason": "inspected", "seen": seen, **more, **({"value": value} if value else {"withdrawn": True})})
