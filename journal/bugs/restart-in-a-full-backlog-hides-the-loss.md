# A restart in a full backlog hid the loss

**What.** 2,000 of 3,000 closures were gone, with no notice.

**Found by** a model acting as a tester, on running programs.

**Cause.** The backlog was counted in memory.

**Fix.** Its count is in the folder, and gaps in the ids are counted too.

**Test.** `TestWhatABrokerMayDropIsNoted`.

**Cost.** None.
