# A rollback that took back only packs went unnoticed

**Found by** a model acting as tester, reading the code.

**How it showed.** A store that had acknowledged a restore or a hand-over, and was then put back, passed its peers' check.

**Cause.** A mark covered only the write-ahead files.

**Fix.** It is the sum of the ends of both shelves. Marks of earlier releases are lower, so they still hold.

**Test.** `ledger` `TestAMarkCoversPacksToo`.

**Cost.** None.
