# Draining and restoring fails when two machines of three are gone

**What.** Two machines were gone, and the third's disk was intact. Two new stores were added and the two drained, with `--offline`. `restore` and `accept-loss` were refused, with the advice to use `node move`.
That worked, and kept the 50 reports that the backup lacked. With the third disk empty, the restore worked at once.

**Found by** a model acting as a tester, and shown again on the real programs.

**Cause.** The two may only be cut off, and they are a majority. A drain is also signed for stores that run, so it does not say that they are gone.

**Fix.** None was tried in code. To go on would let one restore at a cut-off store split a whole network in two, which `TestNoMoveIsSkippedForStoresThatAreOnlyDown` forbids. The refusal loses nothing.

**Test.** `gone-stores-need-machines`.
