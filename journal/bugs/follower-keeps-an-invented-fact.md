# A follower kept a summary's invented fact

**What.** A follower that was away when a false summary ended kept its invented facts for good, if the stores had restarted meanwhile.

**Found by** the model that built summaries, by reading the code.

**Cause.** Only a picture in which the summary stood knows which facts went with it.

**Fix.** A cursor says in which partitions a summary stood. A picture that has had none there since it was made answers such a cursor with a 410, unless its state is the follower's.

**Test.** `TestAFollowerKeepsNoFactThatASummaryInvented`.

**Cost.** Such a follower reads everything again, but [only where some summary has failed](cursor-expires-after-an-honest-summary.md). Old cursors still work.

**Missed at first.** A picture that had since had *another* summary in that partition carried on, and the follower kept the fact. Now only the picture that gave the mark does, and only if it has not been rebuilt since.
Expiring every cursor at each false summary was not built: it needs a statement for each lie, so a liar could fill the documents, and it would restart followers that had been told. The test is `TestALaterSummaryHidesNoFactThatAnEarlierOneInvented`.
