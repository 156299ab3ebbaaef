# A replayed withdrawal after an upgrade ended a closure

**What.** Under 0.1.0 a topic retained a withdrawal, and then said `closed`. After the upgrade a bridge replayed the withdrawal, and the closure was withdrawn.

**Found by** a model, reading the code.

**Cause.** The folder did not know what 0.1.0 had said, and ended it in case it was an all-clear.

**Fix.** Such a message spares the old claim. The agent then [asks the network](withdrawal-leaves-a-forgotten-all-clear.md), and ends the claim only if it is an all-clear.

**Test.** `TestAWithdrawalThatMayBeAReplayEndsOnlyAnAllClearOfFormat1`.

**Cost.** If the withdrawal was news, the closure stands until the topic speaks again.
