# A retained status beside a heartbeat was contested for ever

**What.** A sensor retained each status, and sent its battery unretained on the same topic. Every status was sent in doubt, and none was replaced.

**Found by** a model acting as a tester, on running programs, before the change that caused it was released.

**Cause.** Any unretained message put its topic's next retained one in doubt.

**Fix.** A topic remembers the facts and dates of its unretained messages. Only one on the same fact, and not dated earlier, raises a doubt.

**Test.** `TestAHeartbeatPutsNoOtherFactInDoubt`, `TestARetainedMessageIsNotInDoubtIfItsDateIsLater`.

**Cost.** Up to 64 facts are kept for a topic. Past that, its next retained message is in doubt as before.
