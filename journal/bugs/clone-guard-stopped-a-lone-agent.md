# The guard against clones stopped a lone agent

**What.** A flood never left the outbox after a halved batch or on a full disk, and a closure waited behind a heavy report whose answer was lost. A space after an id made an agent take itself for its own clone.

**Found by** a model, as tester, on the real program.

**Cause.** `follows` assumed that the agent knows all that a store has let through, and under which spelling.

**Fix.** A refusal gives the other report's time with its number. If that one waits in the outbox, the agent names it in `unanswered`, and the store passes over just that one. To raise `follows` instead would have covered a clone's lower numbers. Results that wait in memory count, and numbers are kept by the plainest spelling.

**Test.** `TestALoneAgentSendsEverythingUnderOneName` and `TestAClonesReportUnderAWaitingNumberIsNotTakenForOnesOwn`.

**Cost.** One more try after such a refusal, and a new field in a batch, which is sent only to a store that has given a time.
