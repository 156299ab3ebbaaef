# Replicas filled the room for recalls twice

**Found by** a model, when `TestAFloodOfRecallsHoldsUpNothing` failed: in 1 of 24 runs before the other mends of recall, and 6 of 21 after them.

**How it showed.** A partition recalled 300 records, though its limit is 256.

**Cause.** A write recalled at its own store, and the lookout at the first replica. Each counted the room without the other's unsaved marks.

**Fix.** Both ask the first working replica, where they take turns.

**Test.** The same.

**Cost.** A recall may take one more call. A partition has one budget, and no longer one at each replica. A call that is tried again at another replica can still pass the limit.
