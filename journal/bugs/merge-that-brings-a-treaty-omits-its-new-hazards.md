# A merge omitted what its treaty or its crossing changed

**What.** A treaty came into force with a heal, and made a road a hazard. The merge listed no change. Nor did it list a closure that was outweighed once a crossing had measured a power cut.

**Found by** a model that tested the released program. A model found the second case by reading.

**Cause.** Only revocations were taken out of the earlier picture's policy.

**Fix.** That policy is built from the documents at the merge's end, without any of the partner's that came since it began, or any statement of this network's about that partner. A new treaty or revocation has every fact compared. A new crossing has those compared that got any report since the merge began.

**Test.** `TestAMergeOfDocumentsAloneListsWhatTheyChanged` and `TestEachChangeIsInOneMergeAndThePastStaysAsItWas`.

**Cost.** Each store builds two more sets of documents for such a merge, and keeps them. A crossing that reorders two reports from before the cut is still not listed, as it is not on a healthy link.
