# A retry counted afresh

**What.** The fault drill showed it, and a model acting as tester traced it. After a restart of all stores, a retry lifted a 12-hour-old "open" from weight 1 to 5,000. With no time token, any retry of an older report queued a settled fact.

**Cause.** Each try was stamped anew, and the first copy had been dropped as superseded before the two could be folded.

**Fix.** A retry [keeps its stamp](../retries-keep-their-stamp.md). A copy that is already stored can no longer gain weight, though it can still queue its fact.

**Test.** `api` `TestSendingASavedReportAgainChangesNothing`; `verdict` `testdata/readings.txt`. `TestAStoredRetryOfASupersededReportQueuesNothing` shows what is left.

**Cost.** A barrier for each write that has no time token of the present era. The rule changed.
