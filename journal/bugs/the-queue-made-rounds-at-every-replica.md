# The queue made a round at every replica

**What.** Under steady writes to linked ids, each call for the queue or the totals had all three stores make a whole round, and waited for the slowest.

**Found by** a model that studied the real storm. Its full run's lists took 93 s with one store, against 171, but that run also had a better host.

**Cause.** Those reads are spread over the replicas, to use their cores for the scan. A round is for all of a store's partitions, however few it is asked about.

**Fix.** They are not spread while the store that is asked has groups due. The study's trial never spread them in a network with any link or twin, which would slow every idle network that has one.

**Test.** `TestOneStoreAnswersTheQueueWhileGroupsAreDue`.

**Cost.** While groups are due, one store scans what three did.
