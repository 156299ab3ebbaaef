# A backup lacked the closures of a summary

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Six roads were closed by a summary when a backup was taken. After a restore with the link down, all were open.

**Cause.** A backup had only documents and records.

**Fix.** It has the pieces of each summary that stands, and a restore verifies and keeps them.

**Test.** `TestABackupHasTheClosuresOfASummary`.

**Cost.** One more kind of entry in an archive, which earlier releases pass over, and one more query for each backup.
