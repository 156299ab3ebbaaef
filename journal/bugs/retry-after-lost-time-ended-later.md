# A retry after lost time ended later than its first copy

**What.** A steady device sent a report again after its network had stated [lost time](../lost-time.md). The copy's stamp ended that much later, and so it looked like a report from after a restart. An old flood reading contested a fact again, and a copy of a higher number superseded a report that had come late.

**Found by** `entente drill --faults --workload field --linked 1 --scale 0.005 --step 1h --seed 81101`, whose faults step all wall clocks by 40 minutes. Two of 60,916 verdicts differed from the model's. The kept logs had copies of both reports that ended 40 minutes and two hours after the first.

**Cause.** A steady clock is spared the look for a first copy, since its retries end within 2% of the same time. Lost time widens a stamp after that is decided.

**Fix.** A report whose stamp lost time has widened gets the look. `TestARetryThatLostTimeWouldEndLaterSeeksItsFirstStamp` failed at its first seed before.

**Cost.** One look for each report that a steady device held across a statement of lost time.
