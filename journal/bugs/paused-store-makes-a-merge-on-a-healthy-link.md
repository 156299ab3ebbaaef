# Paused store makes a merge on a healthy link

**What.** A store that is paused for a few seconds lists a merge on a healthy link.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The receiver times a bulletin by its own clock, so its own stall is blamed on the link.

**Fix.** Not mended yet.

**Test.** `test/open/paused-store-makes-a-merge-on-a-healthy-link.py`, expected to fail.

**Cost.** None.
