# A closure with no report under its id was marked as old

**What.** A revocation closed a bridge, and its store restarted before the console's next poll. The alert came with `again`, and was not counted. No release had this fault.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Only records under the fact's own id counted as a cause.

**Fix.** Nothing is marked if a revocation, treaty or sharing rule may have come since the cursor. A record under a linked id or a twin is a cause too.

**Test.** `TestAClosureWithNoReportUnderItsIDIsNotMarkedAsOld`.

**Cost.** After both such a document and a restart, old alerts look like news.
