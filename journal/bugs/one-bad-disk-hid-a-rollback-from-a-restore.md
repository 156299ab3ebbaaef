# One bad disk hid a rollback from a restore

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Three stores went back to snapshots, and a later backup was restored. If one had an older snapshot, none, or a bad block that had long healed, no loss was declared, and a closed bridge was `settled open`.

**Cause.** A lost disk at the store that sealed a block excused its absence. That fits a partner's block, which can cross before it is saved. A backup's were all saved.

**Fix.** If a majority lacks a backup's block, the sealer's disk excuses it only if that disk is part of a declared loss of that partition.

**Test.** `TestOneBadDiskHidesNoRollbackFromARestore`. `TestARestoreBesideTwoWholeDisksDeclaresNoLoss` and `TestARestoreDoesNotDeclareABadBlockAgain` guard against a loss too many.

**Cost.** None known.
