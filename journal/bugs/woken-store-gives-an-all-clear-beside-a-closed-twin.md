# A store that had been paused gave an all-clear beside a closed twin

**What.** `road/a1` was confirmed closed while one store was paused. When it woke, 19 of 20 default reads of `road/A1` were clear. The queue and exports were wrong too, for up to 2 s.

**Found by** a model acting as a tester, on running networks.

**Cause.** A store learnt names with no barrier, within a budget, and from announcements that may fail in silence.

**Fix.** Every read that could be an all-clear first learns the names of all partitions, behind a barrier. The budget, and the look with no barrier, are gone.

**Test.** `TestAReadOfOneThingKnowsOfATwinThatHasJustCome`, which had excused the stores that lack the twin's partition, and `TestNoAllClearIsGivenWhileATwinCouldNotBeSeen`.

**Cost.** Each read that shows no hazard waits for one more round of calls, which concurrent readers share, and a harmless value needs a majority in every partition. See [twins](../twins.md#behind-the-barrier).
