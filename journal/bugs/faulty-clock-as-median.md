# A faulty clock set the pace as the median

**What.** One report was called 914 ms later than another, and was truly 823 ms later.

**How it was found.** About one seed in 800 of the simulation of whole networks. `TestFaultyMedianDoesNotSetThePace` now holds the case.

**Cause.** After hours with no polls, healthy clocks were seconds apart. A fast clock that lay between them was the median, so the era
ran at its rate until the others were steered to it, which took up to 2 s.

**Fix.** A reading spans a majority that agrees within 100 ms, or else every clock that answered. A member that is asked the time
when its own poll is long overdue polls at once.
