# The zoomed-out map counted a queued road as settled

**What.** An open road that a closed twin had queued left its cell just as a clear road would.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Cells went by a fact's status, and not by its rank.

**Fix.** A queued thing counts as contested, as it does in totals.

**Test.** `TestACellCountsAQueuedThingAsContested`.

**Cost.** No format changed, and nothing is refused that was answered.
