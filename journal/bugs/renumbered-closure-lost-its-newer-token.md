# A renumbered closure lost its newer token, and a late all-clear ended it

**What.** A device restarted its numbering and said closed under a newer token. An older "open" with a higher number then came late, and the bridge showed open.

**Found by** a model acting as a tester. [An earlier fix](renumbered-closure-with-a-token-and-a-reset-clock.md) caused it.

**Cause.** The store dropped the closure's earliest, which keeps a report heard only while it is the last to arrive. Its newer token would have kept it heard in any order.

**Fix.** The store leaves the stamp alone if the rule hears the report for its token.

**Test.** `api` `TestALateAllClearEndsNoRenumberedClosureWithANewerToken`.

**Cost.** None.

**Later.** The store no longer touches the stamp: the rule has [one test of order](../devices.md). Under one token, a higher number that arrives after the closure has the record of a true reopening.
