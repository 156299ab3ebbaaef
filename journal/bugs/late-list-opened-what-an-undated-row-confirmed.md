# A late list opened what a row with no time had confirmed

**What.** Thursday's list confirmed a closure in a row whose time was blank. Tuesday's "open" was loaded last, and won.

**Found by** a model acting as a tester.

**Cause.** With `missing = "unchanged"` rows are ordered by their times, and the confirmation left none.

**Fix.** There, a warning with no time of its own is reported again as of each newer list.

**Test.** The story "a late list undoes no closure that a row with no time may have confirmed" of `TestTheNewestListWins`.

**Cost.** A report for each such row, at most once in 10 minutes.
