# Reads of the past exhausted memory

**What.** 24 reads of one gauge with `known_at` took a store of 256 MiB to over 700.

**Found by** a model acting as a tester.

**Cause.** Each replayed the gauge's 600,000 readings at once with the others, and was admitted as a brief call.

**Fix.** A replica replays one history at a time for each 256 MiB of its budget, and no more than it has cores. Exports and the changes of a merge take the same turns. A read with `known_at` is admitted as a scan, so no reader takes them all. The peak was 211 MiB.

**Test.** `TestHistoriesAreReplayedInTurn`, `TestAReadOfThePastTakesATurnOfTheScans`.

**Cost.** Reads of the past wait for each other, and many at once can get a 429.
