# Earlier open hides the start of a listed closure

**What.** If a crew has reported a road open since a list first did, the road stays clear when a closure that the list has planned begins.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The end that a planned closure gives an all-clear rides on a report that keeps the value's first time, so any later report sets it aside.

**Fix.** Not mended yet.

**Test.** `test/open/earlier-open-hides-the-start-of-a-listed-closure.py`, expected to fail.

**Cost.** None.
