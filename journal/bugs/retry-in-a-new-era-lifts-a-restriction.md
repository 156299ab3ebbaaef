# A retry in a new era lifted a restriction

**What.** A crew's "restricted" had set two older all-clears aside. The stores restarted, the crew's device retried under a fresh token, and the bridge was clear, in no queue. No release had this.

**Found by** a model acting as tester, on the real programs.

**Cause.** A report that comes again is timed from its first copy's start. If the two were of different eras the rule gave it no start at all, and so lost the proof that it followed the all-clears.

**Fix.** The first copy's start is carried into the later era. Where the gap was not measured, the report [may be new](restarted-sensors-flood-loses-to-an-old-dry-reading.md), so the fact is contested and still shows it.

**Test.** `verdict` `TestARetryInANewEraTakesNothingAway`.

**Cost.** After a power cut, such a retry can queue a fact that was settled.
