# A summary took its closures away

**Found by** a model acting as a tester, on the real programs.

**How it showed.** Roads that a summary had shown closed became open, in no queue, when its origin was dropped, narrowed a rule or retired a stolen key.

**Cause.** The rows were dropped with nothing in their place.

**Fix.** Each replica [saves their warnings as doubts](../../internal/federation/summarysync/README.md#when-its-records-do-not-come) before the rows go. A doubt has its entry's class and time. Stamping it with the present was weighed, and would have closed again each road that a later report had opened.

**Test.** `TestASummaryThatEndsWithoutItsRecordsOpensNothing`, `TestAForsakenSummaryShowsItsHazardsUntilTheyAreSaved`.

**Cost.** Each replica reads the partition once, and may store its own copy of a doubt. A doubt outlasts a record that comes after all, a ruling on the summary does not name it, and a thief's summary leaves doubts too. All three only queue facts or keep them closed.
