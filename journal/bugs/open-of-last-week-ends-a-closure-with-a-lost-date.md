# Open of last week ends a closure with a lost date

**What.** If a sensor loses its date, its own stored all-clear of over a week ago can end its closure.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Both dates lie over a week behind their arrival, so the rule takes them to be of one calendar.

**Fix.** Not mended yet.

**Test.** `test/open/open-of-last-week-ends-a-closure-with-a-lost-date.py`, expected to fail.

**Cost.** None.
