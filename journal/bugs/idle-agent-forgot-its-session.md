# An idle agent that lost `agent.db` left its broker's closures behind

**Found by** a model acting as tester, on real processes with a real broker.

**How it showed.** The agent said that it was not enrolled. Enrolled again, it had a new session, so a closure that the broker had queued never came, and no notice said so.

**Cause.** A missing database was salvaged only if reports were waiting in the spare.

**Fix.** It is salvaged too if `membership.json` is there. The note in `agent.lock` has the session.

**Test.** `TestAnIdleAgentThatLosesItsDatabaseKeepsItsSession`. **Cost.** None.
