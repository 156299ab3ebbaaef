# A warning that was told again stayed ended

**What.** One source told a bulletin as closed, as open, and as closed again. The fact stayed open, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** The first telling supersedes the third, so the all-clear was the issuer's last word.

**Fix.** Stores already keep each value's last telling. The rule reads its number, and takes out the all-clear that it follows. That stays in sight and queues the fact, since the warning may be a replay. A model acting as a tester found that a restriction or limit was left out: one now counts if it is the session's last word on that name.

**Test.** `verdict` `TestOnlyItsOwnTellerTakesBackABulletinsWarning`, `TestARestrictionThatIsToldAgainIsHeardAgain`, `TestARowHasNoMarkedTelling`; `api` `TestABulletinsWarningThatIsToldAgainIsHeardAgain`.

**Cost.** The warning keeps the age of its first telling. `46fe55e` refused a quarter of a summary for one row with such a telling, so a row gives it as a flagged report. That release then has its picture, and calls the summary false once the history has come.

Other boots and sources, and lesser hazards, were [mended later](bulletin-told-again-after-a-restart.md).
