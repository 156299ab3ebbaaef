# A replaced report's place outlasted a withdrawal

**What.** Offline, a device gave a dated report at a wrong place, a plain report, and a withdrawal. When it returned, another crew's closure moved to the wrong place.

**Found by** a model acting as a tester, on running programs.

**Cause.** The agent ended the dated report with the note that leaves places. That report's stamp ends at its arrival, after the real withdrawal's.

**Fix.** A dated report's place [counts from its date](../places.md#a-backdated-reports-place), so the real withdrawal takes it.

A first fix had the agent change the note of its own withdrawal, if the same transaction had made it. That missed a withdrawal in a later page of the backlog, and is gone.

**Test.** `field` `TestAWithdrawalTakesTheOlderPlacesAndNoOthers`; `picture` `TestAThingIsWhereItsBestReportSays`.
