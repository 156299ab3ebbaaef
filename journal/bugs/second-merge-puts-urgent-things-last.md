# A second merge put urgent things last

**What.** After a second cut, 35 of 240 closed bridges had crossed in 40 s, beside descriptions of roads.

**Found by** a model acting as a tester, on running networks.

**Cause.** While a chain stood, a backlog of any size came as one patch of all tiers.

**Fix.** A patch after a cut, or a large one, comes in halves, the urgent first. The bridges then crossed in 4 s.

**Test.** `TestAPatchComesInHalves`, `TestUrgentThingsCrossFirstAfterASecondCut`.

**Cost.** One more call and signature for such a patch.
