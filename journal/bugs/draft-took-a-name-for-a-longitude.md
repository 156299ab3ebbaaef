# A draft took a name for the longitude

**What.** `county_long` was drafted beside a column `longitude`, with no remark, so the closure had no place.

**Found by** a model, as tester, on the real program.

**Cause.** The first name that fitted was taken.

**Fix.** Exact names go first, the values must be numbers, and a guess has a remark.

**Test.** `TestADraftRemarksOnACoordinateThatItOnlyGuesses`.

**Cost.** None.
