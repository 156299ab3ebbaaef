# A restore after a finished move needed the drained stores

**What.** Five stores were drained to three, and then every disk was lost. The folder had the move as waiting, so the stores were never ready, and the restore failed.

**Found by** a model acting as a tester.

**Cause.** [An earlier fix](restore-skips-a-move.md) refused the word of a backup or a partner that a move had settled. That word does not say which stores exist now, so neither taking nor refusing it is always right.

**Fix.** `restore` and `accept-loss` ask which stores run. If a later map names only those, and all the others that run were emptied, they settle it and declare a loss. So does a restore after a rollback, if its backup shows that the move had ended.

**Test.** `TestARestoreAfterAFinishedMoveNeedsNoDrainedStore`, which replaces a test of the documents alone. `TestNoMoveIsSkippedForStoresThatAreOnlyDown` guards the other side.

**Cost.** One more call between nodes. A drained store that was only off hands over what it has when it returns.
