# A merge counted a second copy of a report

**What.** On a crowded machine the console said that a merge of four reports had brought five.

**Found by** `TestAnOfficerSeesWhatTheMergeChangedAndWhatWasKnownBefore`, and traced by a model.

**Cause.** A merge counted places in logs, and a write that is tried again can take two.

**Fix.** As a merge ends, the counter behind the status goes through what it brought. Second copies and notices are taken off. The browser test demands its four reports again.

**Test.** `TestAMergeCountsAReportThatWasSavedTwiceOnce`, which is seeded.

**Cost.** One replica of each partition reads a merge's records once more, unless its last tally covers just those. So a large merge is listed as ended a little later. A copy still counts if only a summary stands for it as the merge ends, or if its block also holds records from outside the merge.
