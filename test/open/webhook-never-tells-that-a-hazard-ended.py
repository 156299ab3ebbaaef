"""Forty gauges hover about the depth that is a hazard, and one after another fall for good. A webhook that was told that a hazard began
must be told that it ended, so its receiver is left with none. CONTROL=1: each gauge rises once and falls once."""
import os, sys
from recorded import *

import random

with lab("--networks", "norvale") as c:
    n, = c.networks
    gauges, messages, seq, standing = Caller(n, "gauges"), receiver(n, on="hazard"), 0, set()
    for round_ in range(5):
        falls = {f"road/{round_}-{i}": time.time() + random.uniform(3, 12) for i in range(40)}
        while falls:
            seq, now = seq + 100, time.time()
            gauges.save([row(seq + i, road, 29 if now > at or not CONTROL and random.random() < 0.5 else 31, "water_depth_cm") for i, (road, at) in enumerate(falls.items())])
            falls = {road: at for road, at in falls.items() if now <= at}
        need(not Caller(n).sure("/v1/facts", hazard="true")["facts"], "set-up: a hazard still stands")
        need(within(30, lambda: messages and messages[-1]["open"] == 0), "set-up: the webhook does not come to rest")
        time.sleep(5)
        for m in messages:
            standing = standing - {f["thing"] for f in m["ended"]} | {f["thing"] for f in m["began"]}
        need(not standing, f"no hazard stands, but no message ever ended {len(standing)} that the webhook had named, such as {min(standing, default=0)}")
print("every hazard that was named was ended")
