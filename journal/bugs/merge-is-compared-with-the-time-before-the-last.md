# A merge was compared with the time before the last

**What.** The store that kept the journal paused in a cut. The merge that it opened on resuming left out a closure that it had cleared, and listed the former merge's closures again.

**Found by** a model acting as a tester, on the real programs.

**Cause.** That merge began and was linked just as the former ended, so the two were taken for merges that ran at once.

**Fix.** Only other partners' merges can run at once with one.

**Test.** `TestAMergeIsNotComparedWithTheTimeBeforeTheOneThatItTouches`.

**Cost.** None.
