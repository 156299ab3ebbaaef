# A closure that spread into an area gave no alert

**What.** A flooded road's shape grew into a county, and a follower of that county's hazards was never told.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Only a change of verdict gave an alert, and that had been passed over while the road lay outside.

**Fix.** A hazard is also sent if its trail shows that it may have been outside since the cursor, or if the boundary has changed.

**Test.** `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives` and `TestAFollowerOfAnAreaHearsOnlyOfWhatCrossesItsBoundary`.

**Cost.** A hazard that moves twice between two polls is sent again, even if it stayed inside.
