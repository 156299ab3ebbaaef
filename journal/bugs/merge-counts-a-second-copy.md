# A merge counts a second copy of a report

**What.** On a crowded machine the console said that a merge of four reports had brought five.

**Found by** `TestAnOfficerSeesWhatTheMergeChangedAndWhatWasKnownBefore`, and traced by a model.

**Cause.** A merge counts places in logs. The stores held four observations in five places, so one had been saved twice, presumably by a write that was tried again.

**Fix.** Not mended. The browser test now demands that the network holds exactly four, and that the page shows the count which the API gives.

**Test.** The tests of merges in `internal/store` check the exact count, in simulated time. None shows this fault.

**Cost.** None.
