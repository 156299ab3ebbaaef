# A report of more danger lifted a limit

**What.** A commander's 10 t stood against a responder's later 40 t. A passer-by then said 5 t, and both networks showed 40 t, settled. In the same way a report of 90 cm turned a contested flood of 35 cm into 0.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Any more cautious number fades those before it at ten minutes a halving. The weight that the 10 t lost was to the gain of the 40 t.

**Fix.** A leader that would have no margin without that fading of numbers more cautious than it settles nothing. Giving those numbers their weight back was the other choice, but it would have made an exception to the second promise of the rule, where this only adds caution.

**Test.** `TestScripts` (numbers.txt), and `TestAgreesWithTheDrillsModel`.

**Cost.** Such a fact is contested. The change is within the unreleased rule 6.
