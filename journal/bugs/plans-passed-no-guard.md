# Planned closures passed none of the importer's guards

**What.** A cut file, a first page, an empty poll or a blank cell called planned closures off, and their roads were clear once they began.

**Found by** a model, as tester, on the real program.

**Cause.** Any file with no wrong row could call a plan off.

**Fix.** The plans that a file lacks count as things that would go, and meet a snapshot's guards. A blank cell calls nothing off, and a plan that has begun gives way only to a reading.

**Test.** `TestAPlanIsCalledOffOnlyByAFileThatCouldLiftItsClosure` and `TestNoPollLiftsWhatTheTrueListHas`.

**Cost.** A CSV file needs `--whole` to call a plan off, and fails without it.

**Faults of that fix.** A model, as tester, found that plans which first came in a flawed poll never counted as known, so that healthy polls were refused as another list, and that a list of plans alone could call none off. A whole list now says such plans again, and the plans of a list count as its content. A refused poll's plans kept every healthy poll in trouble; they now have a mark in their seq, and do not count among the things that a list lacks. The test is `TestAHealthyPollCallsOffPlans`. The cost is one more report for each such plan.
