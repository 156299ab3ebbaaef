# A restore after a rollback left old reports unordered

**Found by.** A model acting as tester, on real processes.

**How it showed.** An "open" two hours after the restore was contested against a closure from before the backup.

**Cause.** `Follow` did nothing if the two eras were related at all, though only up to the snapshot.

**Fix.** It publishes a crossing whenever the backup's time is past what is known.

**Test.** `TestWhatIsReportedAfterARollbackAndARestoreFollowsTheBackup`.

**Cost.** None.
