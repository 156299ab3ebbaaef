# A reader who moved to another store lost a partner's twin

**What.** A reader saw `bridge/a7` queued beside a partner's closed `bridge/A7`. At the next store, which had just come back, it was clear.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** `Entente-Seen` made the store catch up on the partition that was read, and not on those in which it looked for twins.

**Fix.** The search for twins is made under what its reader has seen, and shares no round that was not.

**Test.** `TestAPartnersTwinSeenAtOneStoreIsNotMissingAtTheNext`.

**Cost.** A reader that has moved can wait for one more round of that search.
