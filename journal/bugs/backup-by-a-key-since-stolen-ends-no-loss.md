# A backup by a key that was later stolen ended no loss

**Found by.** A model acting as tester, on real processes.

**How it showed.** Every record was loaded, but the restore failed and default reads got 503.

**Cause.** An inventory by a stolen key was refused since it can be made again. A backup's cannot.

**Fix.** An inventory of the whole scope, which never leaves home, verifies under a stolen key. Loading it takes an operator's token, which can end a
loss anyway.

**Test.** `TestABackupByAKeySinceStolenEndsTheLossAndKeepsItsRevocations`.

**Cost.** None.
