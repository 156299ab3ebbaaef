# Many sources together piled more claims on a fact than a store can judge

**What.** 300 sources sent 2,000 short bulletins each on one fact. None was refused, and stores with 256 MiB passed 512.

**Found by** a model, measuring a known issue on real processes.

**Cause.** [The limit](one-source-piles-claims-on-a-fact.md) counted each source's reports on a fact apart, asked only after 4,096, and left each source 1,024 whatever stood there.

**Fix.** A store counts all reports on a fact together. Once some source has its share, the replica says what each has, and the store keeps count until it asks again.
The least share is 16. The same flood saves 135,696 reports, and peaks at 247 MiB, at home and at the partner.

**Test.** `TestVeryManySourcesCannotPileClaimsOnAFact`.

**Cost.** On a fact that is full, a source that has 16 bulletins or repeats standing there is told to retry, where it had some thousands. Hazards still pass, and so do the readings of a source that has fewer.
A busy fact is read once for each 4,096 reports that a store takes on it.

**Still open.** 1,394 sources' 128 hazards each, which no limit holds back, took a store to 448 MiB. For those, and what a partner or an earlier release saved, see [the attempts](../bounding-facts-and-names.md).
