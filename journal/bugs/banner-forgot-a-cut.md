# The banner did not say that a merge had ended

**What.** Once, on a crowded machine, a console never showed "Merged", though the store had listed the merge.

**Found by** `TestCutConflictHealRuleReopen`, and examined by a model.

**Cause.** Not proved. One failed read of the links takes away a partner's line, and with it the page's memory of the cut, which would give this.

**Fix.** That memory now outlives the line.

**Test.** That test, which could not be made to fail again.

**Cost.** None.
