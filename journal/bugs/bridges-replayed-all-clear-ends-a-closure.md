# A bridge's replayed all-clear ended a closure

**What.** Behind a bridge that flags only its replays, a replayed `open` was saved as new.

**Found by** a model acting as a tester, on running programs.

**Cause.** A flagged message was news unless it had come flagged before.

**Fix.** Any flagged message is in doubt while its topic's last was not flagged. A message in doubt is sent with no earliest time in a boot of its own, where it replaces nothing; see [the design](../agent-judges-nothing.md).

**Test.** `TestARetainedMessageThatMayBeOldIsSentAndReplacesNothing`, `TestSeededFaults`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal.
