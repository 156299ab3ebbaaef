# When every claim was the earlier, one was lost and another counted twice

**What.** Crossings that contradict each other can make each claim of a set provably earlier than another. The rule then
drops none. The code dropped the first of its list and kept the last twice. Which came first depended on the process's own
numbers for tellers (step 3.3) or on the order of arrival (step 5), so two stores with the same records could give
different roles, weights and digests, and could have given different values.

**How found.** `TestTellerNumbersChangeNothing`, seed 523, once `Teller.Session` was numbered differently. That change was
innocent: it only put two boots of one source in another order. The failure was the same under six shuffles of the tests.

**Cause.** `Judge.open` was written without a branch: it stored each claim at the head of the list and then moved on only
if the claim was to be kept. With none kept, the head had been overwritten, and `openOrAll` went on to use the whole list.

**Fix.** `open` swaps, so the list always holds each claim once. `TestClaimsThatAreEachTheLaterBothCount` builds the case
directly, and fails on the old code.
