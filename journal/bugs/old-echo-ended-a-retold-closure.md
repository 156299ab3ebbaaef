# An echo of an old all-clear ended a closure that had been told again

**Found by** a model acting as tester, on real processes.

**How it showed.** A desk told closed, open and closed under one name. It then passed on the old `open` with its true age. Both networks showed the bridge open, in no queue.

**Cause.** Steps 3.9 and 3.10 took a session's highest number for its last word, whatever its stamp.

**Fix.** Step 3.10 also takes for that word a lower number that is provably later, and flags it and what it took back. It reads only the tellings that a store already keeps. A restart needed [a second fix](echo-after-a-restart-ended-a-closure.md).

**Tests.** `TestAnEchoWithItsTrueAgeEndsNothingThatWasToldAgain`, and `TestRunsOfAgedTellingsAgreeWithTheModelAndCanBePruned` for pruning.

**Cost.** After a true reopening, such an echo brings the closure back, in the queue, until the all-clear is told anew.

**Left open, and [mended since](../ordering-bulletins.md).** `two-echoes-end-a-retold-closure`. If the desk also passes on the first closure with its true age, that echo is the last telling of its value, and a store drops the second closure.
A rule that read it would answer differently before and after pruning. Keeping the newest telling too would change what every store holds and compares, so that was not tried.
