# A woken ruling struck out a restriction

**What.** An unauthorised ruling of 40 t named a ruling of 5 t. When a treaty empowered its author, the fact was settled on 40 t, in no queue. So it was when a treaty that needed fewer networks completed such a ruling.

**Found by** a model acting as a tester, on real processes.

**Cause.** Only rulings of hazard were guarded from [rulings that a treaty wakes](a-new-treaty-woke-an-all-clear.md).

**Fix.** Every ruling is, unless a grave one names it. The fact is then contested between the two.

**Test.** The end of `testdata/rulings.txt`.

**Cost.** None.
