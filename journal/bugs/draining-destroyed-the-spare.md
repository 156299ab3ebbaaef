# Draining a backlog destroyed the spare just before it was needed

**What.** With one late page of `agent.db` damaged and the spare whole, 16 of 2,500 accepted closures were lost.

**Found by** a model acting as a tester of [the second copy](outbox-had-one-copy.md).

**Cause.** Once half had been sent, the spare was emptied, and only then was the outbox read to refill it.

**Fix.** The whole outbox is read and counted first.

**Test.** `TestDamageLateInABacklogLosesNoReport`.

**Cost.** The outbox is read once more for each rewriting. The rewriting itself [was not safe either](kill-and-damage-lost-accepted-reports.md).
