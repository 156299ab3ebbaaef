# A restore revived an expired token

**Found by** a model, as tester.

**How it showed.** A token that had expired while the stores ran worked again after a restore, for all the time that it had left at the backup.

**Cause.** A deadline is judged by a lower bound on the time that has passed, and a restore sets that to the backup's moment.

**Fix.** A token of an earlier era, whose serial is older than a loss, also expires by the wall clock. The serial has both clocks, so a network's time that lagged takes nothing from it.

**Test.** `TestARestoreRevivesNoExpiredToken`.

**Cost.** After a loss, such a token also loses the time for which the stores were off, and depends on their wall clocks.
