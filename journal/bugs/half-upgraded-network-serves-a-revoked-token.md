# A minority of the stores served a revoked token

**Found by** a model acting as tester, on real processes.

**How it showed.** Two stores of five, apart from the rest, gave default reads to a reader whom the three had revoked. A store that came back from a cut also saved a revoked token's writes for a moment.

**Cause.** A document needs a majority of all the stores, and a read or write only one of its partition's replicas. The two need not meet.

**Fix.** [A store acts only within a lease on a majority's documents](../leases.md).

**Test.** `store` `TestAMinorityOfTheStoresGivesNoDefaultReadOfItsPartitions`, `TestARetiredTokenSavesNothingAtAStoreThatWasNotTold`.

**Cost.** Default reads and writes need a quorum of all the stores. While a store is out, a revocation takes 1.5 s or more.
