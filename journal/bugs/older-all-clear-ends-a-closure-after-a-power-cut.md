# After a power cut, an all-clear that was seen earlier ended a closure

**What.** A closure, a restart of all stores, and then "open" with an age of 30 minutes and the token that the device held: a clear bridge in both networks.

**Found by** a model acting as a tester, as a gap in [an earlier fix](older-all-clear-in-a-new-era-ends-a-closure.md).

**Cause.** Step 3.4 gave up if either stamp had no earliest, and a token from before a power cut gives none.

**Fix.** Step 3.5 then compares the stamps' ends.

**Test.** `verdict` `testdata/readings.txt`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3. A gap of unknown length counts as none, so a report that a steady device held through a power cut can leave its fact queued until the device's next.
