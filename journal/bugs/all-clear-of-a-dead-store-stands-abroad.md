# An all-clear whose store died stood abroad without its withdrawal

**What.** A store checked a crew's "open", and was paused. The crew's withdrawal was kept at home meanwhile. The store then saved the "open" and died.
Unless the crew sent it again, the partner showed it for good. The same followed if the withdrawal's store died after its write.

**Found by** a model, while it [fixed the race itself](late-all-clear-crosses-without-its-withdrawal.md).

**Cause.** The second look, which sends the withdrawal's bare twin, was taken only by the call that had written.

**Fix.** Every 30 s each replica also looks at those of its things that have a withdrawal which a store kept, and whose records have changed. Only home's own all-clears count there, so that a partner cannot draw a withdrawal out by telling a bulletin.

**Test.** `TestAWithdrawalFollowsAnAllClearWhoseStoreDied`. On real processes, 25 pauses and kills amid 1,500 such races left 4 bridges clear abroad before the fix, and none after, in one run each.

**Cost.** The partner can show the all-clear for those 30 s, as it would for a withdrawal that is on its way. A store keeps the name of each thing that has a home-only withdrawal in memory, and reads the history of those with a kept one after each start.
