# The banner did not say that a merge had ended

**What.** Once, on a crowded machine, a console never showed "Merged", though the store had listed the merge.

**Found by** `TestCutConflictHealRuleReopen`, and examined by a model.

**Cause.** Not proved. One failed read of the links takes away a partner's line, and with it the page's memory of the cut, which would give this.

A second model examined the failed run's own files. Both stores had listed one merge of one report, which ended a second after the heal. The browser logged no read of the links that timed out, though it does not log an error's status. So the cause is still unknown.

**Fix.** That memory now outlives the line. The test also reads both banners first, since it used to work in one tab while the other's half minute ran out.

**Test.** That test, which could not be made to fail again.

**Cost.** None.
