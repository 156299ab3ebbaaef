# Exact clocks lost time

**Found by** a model acting as a tester, on the real program.

**How it showed.** Every network would raise `time_lost` about every six days.

**Cause.** Each difference of the counter was cut to whole milliseconds, and the wall clock's was not.

**Fix.** Each reading is cut, and not the difference.

**Test.** `TestExactClocksGainNothing`.

**Cost.** None.
