# A joiner with a past had no picture point

**Found by.** A model acting as tester, on real processes.

**How it showed.** Two networks each had a treaty before the common one. In a long merge `picture_as_of` was null until the whole history was in.

**Cause.** The joiner's own treaties had entered its history, and so the basis of its summaries.

**Fix.** Summaries are made and checked without them where they add no network and weigh reports as a common treaty does. Rows carry rulings whatever the mandates are.
The policy versions still differ: see [a joiner's history](../a-joiners-history.md).

**Test.** `TestAJoinersSummariesHaveTheCommonBasisUnlessItsPastWeighedOtherwise`.

**Cost.** A joiner builds a second policy at each change; not measured.
