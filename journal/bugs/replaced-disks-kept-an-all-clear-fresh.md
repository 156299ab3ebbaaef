# Replaced disks kept an all-clear fresh through a freeze

**Found by** a model acting as a tester, on the real program.

**How it showed.** After a restart, new disks and a freeze of 13 hours, a road's all-clear was still clear.

**Cause.** A statement of lost time spared every era before the one in which the stores had begun to watch their wall clocks.

**Fix.** It bears on every era that is related to that one both ways.

**Test.** `TestAStampHoldsTheTrueTimeAcrossAStandstill`, over 5,000 stories.

**Cost.** Those eras' reports fall due sooner when clocks are merely set.
