# An upgrade kept the verdicts of an older rule

**What.** The rule changed after `130b261` and kept the number 3. A store that was upgraded from there kept its stored verdicts, and took rows of the older rule for whole.

**Found by** a model, reading the changes.

**Cause.** Only the rule's number tells a store to judge its facts again.

**Fix.** The rule is number 4.

**Test.** `summary` `TestRowsOfAnotherRuleDoNotSuffice`.

**Cost.** The first start after such an upgrade judges every fact again, and policy versions change. Nothing changes for `46fe55e`: its rule is 2, which already differed.
