# A retained all-clear ended a closure before the first treaty

**What.** With no treaty yet, a topic's first retained `open` made its closure settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** Every value then passed for a warning, and warnings were taken as news.

**Fix.** A message in doubt is sent with no earliest time in a boot of its own, where it replaces nothing; see [the design](../agent-judges-nothing.md).

**Test.** `TestARetainedMessageThatMayBeOldIsSentAndReplacesNothing`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal.
