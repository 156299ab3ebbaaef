# A new store did not inherit `repair_after`

**What.** A store that `node add` or `node replace` made had the default of 15 minutes, whatever the others were set to.

**Found by** a model that mended the same fault in `node move`.

**Cause.** A new node's settings came only from the file that lists it.

**Fix.** It gets the longest setting that any store has in the network's folder.

**Test.** `TestANewStoreWaitsAsLongAsTheOthersBeforeARepair`.

**Cost.** None.
