# A read was unconfirmed although every store was ready

**What.** Just after all three stores had restarted and were ready, one read said that it was unconfirmed, and the next did not.

**Found by** CI, in `TestSendingASavedReportAgainChangesNothing`. A model traced it.

**Cause.** A read in doubt skipped any replica that was suspect. That is a hint about speed, and holds for a store that is 12 ms late or has not been pinged since its start.

**Fix.** The read asks each replica that is not stalled, and each that was refusing calls, since that costs no wait. A first try still left the stalled ones out of the list, and failed 5 runs of 10.

**Test.** `TestAReadAsksAStoreThatHasJustReturnedBeforeItIsCalledUnconfirmed`.

**Cost.** A read in doubt can wait half a second for a replica that has just fallen silent, and makes one refused call to one that is down.
