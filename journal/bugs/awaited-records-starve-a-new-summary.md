# Waiting for records starved a summary that had to be fetched again

**What.** On a link of 60 kbit/s, while readers asked for `records=true`, a revocation at the origin left both picture points null for minutes.

**Found by** a model acting as a tester, in a recorded load.

**Cause.** A summary under a new policy comes in one piece, urgent tier included. That had the rank of the last tier, behind history that somebody waits for.

**Fix.** It has the rank of a patch.

**Test.** `TestASummaryIsFetchedAgainAheadOfRecordsThatAreAwaited`.

**Cost.** Awaited records wait for it. Its bytes count toward the pause before the next round of patches, which is at most 100 s.
