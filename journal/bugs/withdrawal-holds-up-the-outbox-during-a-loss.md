# A withdrawal held up the outbox during a loss

**What.** No later closure was sent.

**Found by** a model acting as a tester, on running programs.

**Cause.** Sending began at the front, and ended at the first retry.

**Fix.** `Flush` goes through the outbox in two lanes: see [the design](../agent-judges-nothing.md#sending).

**Test.** `TestReportsThatMustWaitHoldUpNoOther`.

**Cost.** Reports that are put off arrive after later ones. Speed not measured.
