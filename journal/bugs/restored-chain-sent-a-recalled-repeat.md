# A restored chain sent a recalled repeat

**Found by** a model acting as a tester, on the real program.

**How it showed.** A full backup had an early repeat, and an increment its recall. Restored with the link up, the partner got the repeat between the two files.

**Cause.** Home's logs were offered while the loss was open.

**Fix.** After a loss that left no replica, logs from before it are not offered until it has ended.

**Test.** `TestARestoreOffersNothingBeforeItHasBroughtEveryRecall`.

**Cost.** Restored reports that had never crossed wait for the end of the loss. After a rollback they do not, so the same leak is possible there.
