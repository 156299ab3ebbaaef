# The nightly backup failed after a good restore

**Found by.** A model acting as tester, on real processes.

**How it showed.** After a restore from a folder that was two maps old, a new backup would not replace the restored one.

**Cause.** A restore leaves out other machines' maps, and backups are compared by their numbers of documents.

**Fix.** The store signs a memo for each document that it leaves out. Counting fewer kinds would have made each new backup seem smaller than any of an earlier release.

**Test.** `TestARestoreLeavesANetworkWithAsManyDocumentsAsItsBackup`.

**Cost.** One small memo for each.
