# Large reports make a merge on a thin link

**What.** Twenty values of 50 KB every ten seconds, on a link that was never cut, were listed as a merge.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A trace shows that no bulletin was late. The burst takes over four seconds to cross, so the import point stands for five, and that begins a merge.

**Fix.** Not mended. A model had the gateway say whether bytes had kept coming, which changed nothing here and was taken out. To overlook a point that stands while bytes flow would contradict the rule that a merge is whatever makes the point stand and catch up. It would also list no merge for a partner whose stores stall behind a busy link.

**Mended later.** A point must now be ten seconds late; see [merges from checkpoints](../merges-from-checkpoints.md).

**Test.** `TestAMergeIsALinkThatWasDownOrTenSecondsLate`.

**Cost.** None.
