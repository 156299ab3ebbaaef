"""A gauge on a road reports every second, so its partition gets few checkpoints. The road is restricted, is open for the next 15 s, and is then closed.
A hazard webhook's `before` is the earlier state, "if the store could work that out". So it must be open, unknown or left out.
CONTROL=1: there is no gauge."""
import os, sys
from recorded import *

import itertools

with lab("--networks", "norvale") as c:
    n, = c.networks
    crew, messages, seq = Caller(n, "crew"), receiver(n, on="hazard"), itertools.count(1)

    def wait(seconds):
        for i in range(seconds):
            CONTROL or crew.save([row(next(seq), "road/1", i % 5, "water_depth_cm")])
            time.sleep(1)
    for value, lasts in ("restricted", 25), ("open", 15), ("closed", 0):
        crew.save([row(next(seq), "road/1", value)]), wait(lasts)
    began = within(30, lambda: [f for m in messages for f in m["began"]])
    need(began, "set-up: no message")
    before = began[0].get("before") or {}
    need(before.get("value") != "restricted" or before.get("unsure"), f"the road had been open for 15 s, and the message gives it before as {before}; its text: {messages[-1]['text']!r}")
print("before is", before)
