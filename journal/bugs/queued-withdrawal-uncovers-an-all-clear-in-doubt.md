# A queued withdrawal uncovered an all-clear in doubt

**What.** `closed` was contested by a replayed `open`. A withdrawal from the backlog ended only the closure, and the `open` was settled.

**Found by** a model acting as a tester, on running programs, before the change that caused it was released.

**Cause.** Only a report with a time token ended a word of another boot.

**Fix.** As in [withdrawal-misses-a-report-with-a-time](withdrawal-misses-a-report-with-a-time.md).

**Test.** `TestAQueuedWithdrawalEndsItsTopicsWordsInEveryBoot`.

**Cost.** As there.
