# A summary left doubts though nothing was lost

**What.** Under ordinary faults, an importer saved a summary's closures as doubts, and so counted two observations that nobody had made.

**Found by** seed 11 of the simulation, just after summaries began to leave doubts.

**Cause.** A summary was taken to have lost its records as soon as the import point reached its own. The failing seed did not replay. A trace of other seeds showed two ways to that state: a point equal to the summary's, with records of the cut still under way, and a point of an earlier era.

**Fix.** The point must be five seconds past the summary's, or in a later era. Until then the rows stay, with no picture point.

**Test.** `TestAPointThatHasOnlyJustReachedASummaryLeavesNoDoubt`. Two tests that gave a summary up a millisecond after its point now move the point five seconds further, and assert what they did.

**Cost.** A summary whose records really are lost is labelled for five seconds longer.
