# A warning that was told again stayed ended

**What.** One source told a bulletin as closed, as open, and as closed again. The fact stayed open, in no queue.

**Found by** a model that reviewed the rule.

**Cause.** The first telling supersedes the third, so the all-clear was the issuer's last word.

**Fix.** Stores already keep each value's last telling. The rule reads its number, and takes out the all-clear that it follows. That stays in sight and queues the fact, since the warning may be a replay.

**Test.** `verdict` `TestOnlyItsOwnTellerTakesBackABulletinsWarning`; `api` `TestABulletinsWarningThatIsToldAgainIsHeardAgain`.

**Cost.** The warning keeps the age of its first telling. `46fe55e` cannot read a summary's row that has such an all-clear.
