# An increment passed over a rollback

**Found by** a model acting as a tester, on the real program.

**How it showed.** After an unnoticed rollback, `backup --after` exited 0, and a closed bridge stayed clear.

**Cause.** The store used the earlier backup's signed inventory only to leave records out.

**Fix.** It compares that with its own. If reports of its own are lacking, it suspects a loss and refuses the backup. A full backup that may not replace its predecessor shows that file to a store in the same way.

**Test.** `TestAnEarlierBackupShowsARollbackToTheNext`.

**Cost.** A backup of a copy of the network raises a suspicion too.
