# A skipped or refused closure left its road clear

**What.** A watcher skipped a row that said Flooded at every poll, with no alarm. A poll that a guard refused dropped all its new closures.

**Found by** a model, as tester, on the real program.

**Cause.** A wrong row only held back what its thing's other rows would lift, and a poll with skipped rows had no problem.

**Fix.** A wrong row's warning, or its unreadable cell, is a doubt, and the poll is the feed's trouble. A poll's wrong row holds back no other thing's going, if its id can be read. A refused poll's warnings are doubts too. To report them would have let the same list pass the guard at its next poll.

**Test.** `TestNoWarningOfAPollIsDroppedInSilence` and `TestAPollsWrongRowHoldsBackOnlyWhatItMayConcern`.

**Cost.** A file with wrong rows asks once more what its feed has said. A doubt has no place, so a new thing is in the queue and on no map.

**Faults of that fix.** A model, as tester, found three. The withdrawal that ended a refused list's doubts made its things known, so the list passed at its second visit; that withdrawal now has a mark in its seq. Two times were compared the wrong way round, so a newer row cast no doubt. A cut last row, or one with shifted cells, let other roads reopen; a CSV file's wrong last row, and one with an id that the feed has never listed, now hold back every going. The tests are `TestAWrongListIsRefusedAtEachVisit` and `TestAPollThatMayHaveAClosureLeavesNoRoadClear`. The cost is that nothing reopens while such a row lasts, and that its poll is surveyed twice.
