# A withdrawal overtook its home-only report

**What.** The partner learnt the name of a refuge.

**Found by** a model acting as a tester, on running programs.

**Cause.** Light reports passed heavy ones, so the store knew of no home-only claim.

**Fix.** A withdrawal passes nothing on its thing, and a report that refers to others passes nothing there that may be home-only.

**Test.** `TestNothingOvertakesTheReportThatKeepsItAtHome`.

**Cost.** Those reports wait.
