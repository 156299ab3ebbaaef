# A citation of a recalled report's receipt crossed

**Found by** a model acting as a tester, on the real program.

**How it showed.** A dispatcher followed up a recalled repeat, and cited the id in its own receipt. The follow-up crossed with its note, and nobody was told.

**Cause.** The index of home-only names had only the twin's salted id, which no sender was given.

**Fix.** It also has the first id of each recalled record. A report on the same thing that mentioned that id before the recall is recalled with it.

**Test.** `TestWhatCitesTheReceiptOfARecalledReportStaysAtHome`.

**Cost.** That id has no salt, so a source can test a guess at a recalled report by citing it.
