# A merge that brought only a revocation was not listed

**What.** A heal lifted a closure, since the partner had revoked its source. No merge was listed, and `entente changes` showed the one before.

**Found by** a model that tested the released program.

**Cause.** An ended merge with no records was left out of the list.

**Fix.** When such a merge ends, the journal notes it if the policy without its documents is another. If they differ only in crossings, as after every restart, the pictures are compared first, so that an empty merge does not hide the last real one.

**Test.** `TestAMergeOfDocumentsAloneListsWhatTheyChanged`, `TestARestartThatChangesNoFactIsNoMerge` and `TestEachChangeIsInOneMergeAndThePastStaysAsItWas`.

**Cost.** The list reads one more thing of the journal, in the new format `rejudged 1`. Such merges that ended under an earlier release stay unlisted.
