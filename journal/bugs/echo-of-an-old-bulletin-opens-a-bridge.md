# A senior's echo of an old bulletin opened a bridge

**What.** A crew told bulletin 4, "open", and then 5, "closed". A supervisor retold 4, which stood again and took half of the issuer's vote. The contested bridge became clear.

**Found by** a model acting as a tester, on running programs.

**Cause.** The retelling raised the teller class of 4 above that of 5. [The fix for that](old-bulletin-from-a-higher-teller-ends-a-warning.md) took only a bulletin that was first told after the newer one.

**Fix.** A credible teller's newer bulletin replaces an older one that would lift it, whenever that was told. In the same way, an all-clear of another series no longer lifts a listed restriction.

**Test.** `verdict` `TestASeniorsEchoOfAnOldBulletinChangesNothing`, `TestABulletinOfAnotherSeriesLiftsNoRestriction`. The drill's model follows the rule.

**Cost.** The rule changed, within version 3.
