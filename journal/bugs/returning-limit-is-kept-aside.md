# A retained limit that returns after a withdrawal is kept aside

**What.** A sign retained a limit of 3 t, withdrew it unretained, and retained 3 t again. The fact stayed unknown, in no queue.

**Found by** a model acting as a tester, on running programs.

**Cause.** Nothing tells the last message from a bridge's replay. A withdrawal contests nothing, so a replayed limit would be settled.

**Fix.** The agent sends it as a doubt, in its ordinary boot. The limit holds, and the fact is queued until the topic's next live message. The withdrawal stays the topic's last word that has weight, so a second replay is a doubt too.

**Test.** `field` `TestARetainedLimitThatReturnsAfterAWithdrawalIsADoubt`.

**Cost.** A bridge that only replays the limit queues the fact.
