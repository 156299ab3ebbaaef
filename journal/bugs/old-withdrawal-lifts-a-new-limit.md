# The agent's dated withdrawal lifted a newer load limit

**What.** A crew reported 5 t, and then withdrew what it had said an hour before. The bridge was settled on another's older 40 t, in no queue.

**Found by** a model acting as a tester. The fix that lets a withdrawal end all-clears in every boot had caused it.

**Cause.** The agent took any number short of a hazard for an all-clear, which any withdrawal ends.

**Fix.** A withdrawal leaves a limit that was seen after it, by either clock.

**Test.** `field` `TestADatedWithdrawalEndsOnlyTheLimitsSeenBeforeIt`.

**Cost.** None known.
