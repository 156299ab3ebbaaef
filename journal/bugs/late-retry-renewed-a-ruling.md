# A late retry renewed a ruling that had ended

**What.** A request for a ten-minute closure, with neither `seen` nor `weighed`, came again after half an hour and closed the bridge again.

**Found by** a model acting as a tester, on real processes.

**Cause.** A home-only report had come in between, so the retry had two parts. Only its home part was compared with the first try, which had been saved whole.

**Fix.** It is also compared as a whole, and gets a 409.

**Test.** `api` `TestRulingsThatHaveAPartAtHome`.

**Cost.** None.
