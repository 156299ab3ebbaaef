# After a restart, an old all-clear ended a closure that had been told again

**Found by** a model acting as tester, on real processes.

**How it showed.** A desk told closed and open under one name, restarted, told closed, and passed on the old `open` with its true age. Both networks showed the bridge open, in no queue.

**Cause.** Step 3.10 looked for the first closure only in the session that told the second.

**Fix.** It looks in all of the witness's sessions.

**Tests.** `TestAnEchoAfterARestartEndsNoRetoldClosure`, and `TestRunsOfAgedTellingsAgreeWithTheModelAndCanBePruned` for pruning.

**Cost.** As for [one session](old-echo-ended-a-retold-closure.md), whose open case remains.
