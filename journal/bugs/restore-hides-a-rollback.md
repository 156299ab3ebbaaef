# A restore mended a rollback and declared none

**What.** All stores were rolled back in a cut. A restore added reports that none of them had, but answers had no `loss`, and feeds no 410. When the link returned, default reads stopped until the operator restored again.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Only a partner's blocks were looked into.

**Fix.** A backup's are too. If every replica answers and no one lost disk explains it, the restore declares the rollback, and ends it.

**Test.** `TestABackupShowsARollback`.

**Cost.** Outside a loss, a call to each replica for each partition that a restore adds to. If a backup is damaged, a loss that it has shown stays open. `source revoke` takes a forgotten name only after the restore.
