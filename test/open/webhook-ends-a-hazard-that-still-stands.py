"""A webhook tells of hazards in Kent. A bridge with no position is closed, and the webhook tells of it. The register then gives the
bridge a place just outside Kent. It is still closed, so no message may say in its text that its hazard ended.
CONTROL=1: the place is in Kent."""
import os, sys
from morning import *

with lab("--networks", "norvale") as c:
    n, = c.networks
    Caller(n).sure("/v1/areas", counties(Kent=(10, 10, 11, 11)))
    messages = receiver(n, on="hazard", area="Kent")
    Caller(n, "crew").save([say("bridge/1", "closed")])
    need(within(20, lambda: any(m["began"] for m in messages)), "set-up: the webhook does not work")
    Caller(n, "register").save([say("bridge/1", "Mill Bridge", "name", [10.999 if CONTROL else 11.001, 10.5])])
    ended = within(12, lambda: [line for m in messages for line in m["text"].splitlines() if line.startswith("Hazard ended")])
    need(Caller(n).fact("bridge/1").get("hazard"), "set-up: the bridge is not closed")
    need(not ended, f"the bridge is still closed, but the chat channel was told {ended}")
print("nobody was told that the hazard ended")
