# A restore forgot the revocations of a store whose key was stolen

**Found by.** A model acting as tester, on real processes.

**How it showed.** After `node retire --stolen --offline` and a restore, a source that was revoked before the backup wrote again.

**Cause.** Stores signed again only the void documents that they had once held.

**Fix.** A restore does the same for those in the backup.

**Test.** `TestABackupByAKeySinceStolenEndsTheLossAndKeepsItsRevocations`.

**Cost.** None.
