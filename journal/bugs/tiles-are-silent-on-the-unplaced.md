# A map gave no warning of a hazard with no place

**What.** A closed road with no position was in no tile, and the map said nothing of it.

**Found by** a model that audited the release.

**Cause.** A tile's scan left such things out.

**Fix.** The same scan counts those that are not known to be safe, in `unplaced`, and the console's map says how many.

**Test.** `TestABoxKeepsTheDangersThatItCannotPlace` and `TestTheTotalsTheReportAndTheMapAgree`.

**Cost.** Each tile goes through the things that have no place, as a list with a box does.
