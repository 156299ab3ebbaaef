# A kind in Turkish capitals made no twin, and an older partner did not mark it

**What.** `sığınak/1` and `SIĞINAK/1` were no twins. Under a rule for the first, a partner on 0.3.0 got no reports on the second, and still showed it as clear.

**Found by** a model that reviewed the earlier fix.

**Cause.** Kinds kept the folding that rules are signed in. Rules had come to cover more spellings, but 0.3.0 marks only the one that is signed.

**Fix.** Kinds fold as ids do. `share set` signs the rule in each spelling: the one given, those already signed, and the capitals that its letters call for.

**Test.** `TestARuleIsSetAndLiftedInAnySpellingOfItsKind`.

**Cost.** Each spelling counts as a kind. One in plain letters, such as `istasyon`, must be given once in its capitals, or every English kind with an i would get two more rules. A rule that 0.3.0 signed must be set again.
