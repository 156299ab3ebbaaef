# A move forgot `repair_after`

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** After `node move`, self-repair began at 15 minutes, and not at the 48 hours that the operator had set.

**Cause.** The move made new settings, and copied a list of the old ones into them.

**Fix.** It starts from the old node, and changes only what a move gives.

**Tests.** `TestAMoveChangesOnlyAddresses`.

**Cost.** None.
