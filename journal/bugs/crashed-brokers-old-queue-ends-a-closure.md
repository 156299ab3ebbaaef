# A crashed broker's old queue ended a closure

**What.** A saved `open` came again after 34,000 other messages, and was news.

**Found by** a model acting as a tester, on running programs.

**Cause.** A packet id was distrusted after 32,768 deliveries.

**Fix.** A backlog that begins with a jump in the ids is in doubt where it matches an old delivery, and wholly if the ids have gone round since.

**Test.** `TestAQueueFromLongAgoEndsNothing`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal. Markers are written once a minute.
