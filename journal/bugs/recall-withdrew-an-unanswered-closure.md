# Withdrawing an older all-clear ended a volunteer's closure

**What.** A volunteer said "closed", then in a power cut that the bridge had been open two hours before, and then took that back. The fact left the queue, settled open.

**Found by** a model acting as a tester, on running programs.

**Cause.** The network gave the boot's value as "open", since the closure did not hold and only queued the fact. The agent withdrew the boot, which ends both.

**Fix.** A graver report that is unanswered is given in place of the value shown.

**Test.** `TestAWithdrawalOfAnOlderAllClearLeavesItsBootsClosure`.

**Cost.** That all-clear stands beside the closure, in the queue, until the source's next report.
