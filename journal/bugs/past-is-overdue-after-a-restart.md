# The past is overdue after a restart

**What.** Two stores of three restarted. `known_at` of the next seconds called a fresh all-clear overdue, marked `unsure`, though the present then did not.

**Found by** a model acting as a tester, on the real programs.

**Cause.** By reading, the past takes its crossings from the journal's last entry, which lacks the one that joins the new era to the old.

**Fix.** Not mended, and not tried, for lack of time.

**Test.** `test/open/past-is-overdue-after-a-restart.py`, expected to fail.

**Cost.** None.
