# An issuer's older all-clear ended its newer warning

**What.** A trained crew passed on bulletin 5, closed. A professional desk then typed in bulletin 4, open, and the bridge was clear. Dated editions did the same, and so did a retelling by a higher class, or a bulletin 6 that said restricted.

**Found by** a model acting as a tester.

**Cause.** A bulletin was compared only with those of as high a teller, and only with a warning.

**Fix.** One that is no warning is also out of turn below a more cautious one of any credible teller.

**Test.** `verdict` `testdata/lineage.txt`. The drill's model follows the rule. `TestOnlyAsHighATellerReplacesABulletin` allows this one case, and only with its flag.

**Cost.** The rule changed, within version 3. A credible teller who gives a warning too high a number keeps that issuer's all-clears from counting, and the fact queued, until a ruling.
