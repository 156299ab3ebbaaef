# An era with slow labels kept a road clear past its end

**What.** The stores started with wall clocks that were 40 minutes slow, and were then set right. A day later a road was still clear 25 minutes past its `until`, in both networks.

**Found by** a model that tested the released programs from outside.

**Cause.** `until` was placed only by the era's labels, which are fixed at its founding.

**Fix.** The committee signs a statement of how far its wall clocks are ahead of the labels, and the rule brings the end of a harmless value forward by that. Founding a new era would also have done, but would let any step of the wall clocks end one. My first version failed `TestOneFaultyStoreCostsNothing`: counters that had raced in turn left most wall clocks ahead. What a member's counter has gained is now taken off.

**Test.** `TestTheSlipFollowsMostWallClocksWhileTheyAreAheadOfTheLabels` and `TestAStatedEndIsNotPutOffBySlowLabels`.

**Cost.** Each change of over two minutes has every fact judged again. While labels are slow, an end that a command works out from them comes early. A partner on an earlier release ignores the statement.
