# A message in doubt was acknowledged and never sent

**What.** A retained value that returned, or a new message with a queued one's id, was dropped unless it was a warning. A replayed hazard replaced its topic's later all-clear.

**Found by** a model's reading of the documented limits.

**Cause.** The agent decided by the treaty what to drop.

**Fix.** A message in doubt is sent with no earliest time in a boot of its own, where it replaces nothing; see [the design](../agent-judges-nothing.md). An all-clear that is an exact copy of the earlier retained message is still kept aside.

**Test.** `TestARetainedMessageThatMayBeOldIsSentAndReplacesNothing`, `TestANewMessageUnderAnOldPacketIDIsSent`, `TestAnAllClearInDoubtDoesNotUndoAWithdrawal`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal.
