# One source's reports on one fact exhausted the partner's memory

**What.** 4,500 values of 60 KB on one fact, each for another witness, took all of a partner's stores past twice their budget, again at each start.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** A fact is judged whole in memory, and a thing is summarised whole. Nothing bounded what one source could have standing on one.

**Fix.** A report that keeps over 256 bytes of value, lineage and location is checked before it is saved. It is refused if its source would then have over 16 MiB of
such texts standing on its thing, and more than before. The limit follows no budget, since the partner's may be the least. Checks that read a bulky thing take turns.
Verdicts and formats are as they were. The partner's peak was 187 MiB.

**Not built.** Judging long values by their hashes would change how ties fall, and would leave citations and shapes. Mapping the runs into memory would turn a hung disk into a hung process.

**Test.** `TestOneSourceCannotOverloadAThing`, `TestReadsOfBulkyThingsTakeTurns`.

**Cost.** A batch with a long report takes one more call between stores. A source at the limit can replace its own reports and send short ones, but adds no long one to that thing.

**Many sources.** Each may have only as much standing as its network has left of 32 MiB on that thing: `TestManySourcesTogetherCannotOverloadAThing`.

Their bulletins and repeats are shared out likewise: `TestManySourcesGetLessOfAFactAsItGrows`.

**Still open.** Very many sources' hazards, a partner that does not check, and what is already stored: `memory-outside-the-budget`.
