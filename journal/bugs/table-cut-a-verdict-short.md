# The console's table cut a verdict short

**What.** In a window 1,280 pixels wide, "closed to all but emergency vehicles" read "closed to all but e…".

**Found by** a model acting as a tester, in a real browser.

**Cause.** A value had one line, in a column of bounded width.

**Fix.** It wraps.

**Test.** Each browser test that checks that a page fits now demands whole values. `TestAShiftWorksThroughTheQueue` has a long one.

**Cost.** Rows with long values are taller.
