# A chain was restored by its oldest maps

**Found by** a model acting as a tester, on the real program.

**How it showed.** Stores had been replaced since the full backup, and the others were rolled back to before the move ended. Every restore failed on the first file.

**Cause.** Each file's documents came with it, oldest first, so the first file's maps decided whether the move had ended.

**Fix.** The command first loads what the last file has before its first block.

**Test.** `TestTheLastBackupsOpeningShowsThatAMoveHadEnded`.

**Cost.** The last file's documents are sent twice.
