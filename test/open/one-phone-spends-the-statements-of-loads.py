"""One source cannot use up what the whole network needs to load lists in a cut.

In a cut, a responder's phone says thousands of times that it is loading a list, each time of another feed. Its calls may be refused.
An officer's load of a real list must then still be noted for the partner. With CONTROL=1 the phone makes 50 calls."""
import itertools
import os, sys
from limits import *


def load(issuer, feed):
    now = time.time()
    return {"issuer": issuer, "feed": feed, "after": iso(now - 9), "from": iso(now), "to": iso(now + 1), "newest": True, "whole": True}


with lab("--stores", "1") as c:
    home = c.networks[0]
    phone, officer = token_of(home, "crew", level=2), Conn(home.urls[0], token_of(home, "officer"), 15)
    time.sleep(2)
    c.fault("cut")
    calls, end = itertools.count(), time.time() + 200

    def spend(_):
        call = Conn(home.urls[0], phone, 15)
        while (n := next(calls)) < (50 if CONTROL else 8000) and time.time() < end:
            status, body = call("/v1/loads", load("x" * 200 + ":", f"{n}-" + "f" * 200))
            if b"refused" in body or status == 403:
                return
    took, _ = timed(together, 16, spend)
    refused = officer.json("/v1/loads", load("dot:", "roads")).get("refused")
    need(not refused, f"after {next(calls)} calls of one phone in {took:.0f} s, with alarms {home.call('/v1/alarms')['alarms']}, the officer's load is not noted: {refused}")
print("the officer's load was noted")
