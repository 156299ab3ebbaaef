# A closure after a broker's crash was taken for a repeat

**What.** A new closure with an old one's packet id, and the DUP flag, was dropped.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only unflagged matches were held as suspect.

**Fix.** All are.

**Test.** `TestANewMessageUnderAnOldPacketIDIsSent`.

**Cost.** The fact is contested, and queued, until the topic's next live message. Each doubt adds a report, and often a withdrawal.
