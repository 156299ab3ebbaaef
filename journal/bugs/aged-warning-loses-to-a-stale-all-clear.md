# A fresh closure with an age lost to an old all-clear

**What.** A crew uploaded the morning's "open" ten hours late, and then said "closed, 5 minutes ago". The bridge was queued as open.

**Found by** a model acting as a tester, checking the fixes. One of those caused it.

**Cause.** An aged report's stamp was widened to begin before any earlier number that said otherwise. That is needed only for an all-clear.

**Fix.** It is widened only for an earlier number that is graver.

**Test.** `TestAFreshClosureWithAnAgeKeepsItsStamp`.

**Cost.** None.
