# A closure with an age stayed dated before a freeze

**Found by** a model acting as a tester, on the real program.

**How it showed.** All stores were frozen for three hours. Before their clocks were set, a crew told of a closure that it had seen an hour ago. An all-clear from before the freeze set it aside, for good.

**Cause.** The age was counted back over the standstill, and a stamp is signed for good. It does not keep the time of its arrival.

**Fix.** It bounds that, since an age widens a stamp by a fifth of itself. Once time is stated as lost, the rule takes the end of each earlier report with an age as later, by the least of the loss, 4.5 times its width, and the time until the statement.

**Test.** `TestAClosureWhoseAgeReachedBackOverLostTimeIsNotSetAside`, and `TestAgreesWithTheDrillsModelAfterLostTime`.

**Cost.** When clocks are merely set forward, an old closure with an age is contested again if the all-clear that ended it came within that much.
