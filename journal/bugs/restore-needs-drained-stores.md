# A restore after a finished move needs the drained stores

**What.** Five stores were drained to three, and then every disk was lost. The folder had the move as waiting, so the stores were never ready, and the restore failed.

**Found by** a model acting as a tester.

**Cause.** `bearsOut` refuses the word of a backup or a partner that the move has settled. A recent fix caused this: [d18d326](restore-skips-a-move.md).

**Fix.** None, for lack of time.

**Test.** `TestARestoreAfterAFinishedMoveNeedsNoDrainedStore`, which is expected to fail.
