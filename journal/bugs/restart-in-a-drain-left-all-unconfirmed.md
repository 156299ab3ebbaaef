# A restart in a slow drain left every answer unconfirmed

**What.** After all stores restarted during a slow drain, the status said `unconfirmed`, so nothing was clear, until the copying ended. In about one run of twelve the partner's import point stood still for as long.

**Found by** `TestASlowDrainHoldsUpNoWriteAndNoImport`, which failed now and then. A model traced it.

**Cause.** The barrier counted a replica as unconfirmed for a whole group of partitions if it was so for one. Each store that stays is unconfirmed for the few that it is still copying, so two of them made a majority in doubt, though they shared no such partition.

**Fix.** The barrier counts for each partition by itself.

**Test.** `TestAPowerCutInASlowDrainLeavesNoAnswerUnconfirmed` failed twice of two without the fix.

**Cost.** None is known.
