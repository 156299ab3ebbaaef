# A dated all-clear ended a closure after a power-off

**What.** Closed, and then open with an earlier `--time`, gave settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The rule compared the date with a reading of a clock that had stood still.

**Fix.** Reports with a date have boots of their own, and a typed time is sent with an accuracy. A batch now passes over the entries of other boots, so that a mixed stream stays in large batches.

**Test.** `TestADatedReportIsNotNumberedAmongTheOthers`, `TestBootsThatTakeTurnsStillShareBatches`.

**Cost.** A witness that mixes dated and undated reports may contest itself until one is known to be later.
