# One bad block beside a dead store stopped every partition

**Found by** a model acting as tester, on real processes, before the change that caused it was released.

**How it showed.** One store of three was dead, and a second started with one flipped bit. Every write got a 503, though 255 partitions had two sound replicas.

**Cause.** A store that started with any old partition took itself to be refilling a lost disk, so it was no witness for documents, and no store got a [lease](../leases.md).

**Fix.** Its notes say whether it has been refilled since its whole disk was last in doubt. The same run saves 996 of 1,000.

**Test.** `store` `TestOneBadBlockBesideADeadStoreStopsOnlyItsPartition`.

**Cost.** One field in `state`. An earlier release's notes lack it, so a store that is upgraded with an old partition is no witness until that is mended.
