# A secret crossed beside an old disk

**Found by** a model acting as a tester, on the real program.

**How it showed.** A home-only report was only on an absent store, and answers said `unconfirmed`. Its repeat reached the partner.

**Cause.** A write's looks asked only about declared losses.

**Fix.** A writer refers a row that speaks of another while any replica is unconfirmed, or a loss is suspected. If the review is unconfirmed and finds nothing, the row is told to retry. After a minute of that, a warning that repeats a report or tells a bulletin is held at home instead. Holding at once was built first, but gave reports twins at every restart. Each is released once it [can be checked](unchecked-warnings-were-refused-or-held-for-good.md).

**Test.** `TestNothingGivesAwayASecretThatOnlyAnAbsentStoreHolds`.

**Cost.** Such rows wait, or stay at home, for as long as answers are unconfirmed.
