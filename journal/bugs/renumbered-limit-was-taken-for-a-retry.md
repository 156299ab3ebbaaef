# A renumbered device's limit was taken for a retry

**What.** A device with no clock said 5 t and 40 t, restarted its numbering, and said 5 t again. The fact stayed settled as 40 t, in no queue.

**Found by** a model acting as a tester of that day's changes to the rule.

**Cause.** Only a warning could be said anew under an old number. Any other value got its first stamp.

**Fix.** A value that is graver than a higher number of its boot gets a stamp with no earliest. That queues the fact, and cannot answer a hazard if it was a retry after all.

**Test.** `TestARenumberedRestrictionIsQueuedAndEndsNoClosure`.

**Cost.** Such a retry under a newer token queues its fact. The milder value is still the one shown.
