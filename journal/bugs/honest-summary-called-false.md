# A store that had dropped a partition called an honest summary false

**What.** `summary_false` was raised with no lie, and said that the records had nothing. In the other direction, a lie was never found if every replica gave the partition up before the comparison.

**Found by** the simulation, in about one seed of a hundred. A model found the second half by reading the code.

**Cause.** A summary was found due, and then waited for a core or for another store's answer. Nothing checked that the store still had the records by then. A retired summary is not copied to new replicas, and was forgotten with its partition.

**Fix.** A comparison counts only if the partition has not been dropped or put in doubt since before it was found due. A store that has given a partition up never says that records will not come. It compares what it can before it drops the partition, or says that it has handed everything over.

**Test.** `TestAStoreThatHasDroppedAPartitionAccusesNobody`, `TestALieIsFoundOutThoughItsPartitionHasMoved`.

**Cost.** During a merge, a partition that has moved keeps its room on the old store until the merge is over.
