# An emptied outbox said that nothing was lost

**What.** 5,000 were lost, and it said about 0.

**Found by** a model acting as a tester, on running programs.

**Cause.** A missing memory was taken for an empty one.

**Fix.** The lock file keeps a copy of the memory. With neither, the agent says that it cannot tell.

**Test.** `TestALossIsCountedTrulyAndStaysOnShow`.

**Cost.** About 1 KB more is written with each commit, unsynced.
