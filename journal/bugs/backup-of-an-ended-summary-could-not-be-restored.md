# A backup of a summary that had ended could not be restored

**What.** A backup held a summary whose origin was later dropped. Every restore of it failed with a 503, though all stores were ready.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A summary is loaded by way of a query. This one ended as soon as it was loaded, and a query during which a summary's rows are taken away is refused, since its answer would not stand.

**Fix.** A query that only writes gives no answer, so it is spared that check.

**Test.** `TestABackupOfASummaryThatHasSinceEndedCanBeRestored`.

**Cost.** None.
