# A warning that came again was timed as only one of its copies

**What.** A device with no clock sent a saved warning again, under its old number and a newer token. If it had said it anew, it could lose to another source's all-clear of the time between. If it had retried, "flooded" could end a later "closed".

**Found by** a model acting as a tester, on running programs.

**Cause.** The rule kept the narrowest copy, so chance decided which story it believed. Two earlier fixes changed the stamp that the store gives, and each traded one story for the other.

**Fix.** The rule times the report as both: from its first copy's start to its last copy's end. A renumbered warning has no start, since its first copy may have been superseded. The store gives every warning its whole new stamp, as the releases did, so their partners hear it as before.

**Test.** `TestAWarningThatComesAgainIsNoLessCautiousThanARetryOrNews` compares each history with both stories. It also found a limit, said anew in a later era, that its own withdrawal ended. `TestARetriedWarningIsProvablyLaterThanNothing` takes a word, a number and a limit through a store.

**Cost.** Such a retry contests an all-clear of the time between. Across eras it is overdue at once. A renumbered warning no longer sets other sources' older reports aside, so its fact can be contested where it was settled.
