# Plan makes a confirmed road overdue

**What.** A list that plans a closure can make a road that it has long had open overdue at once.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The report that carries the plan keeps the value's first time, and not that of its last confirmation.

**Fix.** Not mended yet.

**Test.** `test/open/plan-makes-a-confirmed-road-overdue.py`, expected to fail.

**Cost.** None.
