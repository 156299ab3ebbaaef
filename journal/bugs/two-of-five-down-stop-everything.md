# Two stores of five down stopped every write, read and revocation

**Found by** a model acting as tester, on real processes, before the change that caused it was released.

**How it showed.** In zones of one, two and two, the lone store and one other were killed. None of 100 closures was saved, where the release before saved 50.

**Cause.** A lease needed the holders of over half of all replicas, and the three live stores held exactly half.

**Fix.** [Most of the stores are a quorum too](../leases.md), unless the rest hold a majority of every partition. The same run saves 50, and confirms a revocation.

**Test.** `store` `TestTwoStoresOfFiveStopOnlyTheirOwnPartitions`; `placement` `TestQuorumsMeetAndOutlastAMinority`.

**Cost.** A minority of the stores that holds most replicas, but not a majority of every partition, is no longer a quorum. Speed was not measured.
