# A rehearsal's token reads during an outage

**What.** A rehearsal's token was refused, and then read with `stale=true` once the store had no majority.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A store with no lease cannot ask who issued a token, and does not remember a refusal.

**Fix.** Not mended yet.

**Test.** `test/open/rehearsals-token-reads-during-an-outage.py`, expected to fail.

**Cost.** None.
