# Each page of the queue reads every pair of twins (open)

**What.** The time of a page grows with the twins, even if they all agree. No answer is wrong.

**Found by** a model, [measuring them](../twins.md).

**Cause.** Twins lie in different partitions, so only the reading store can tell which are in doubt.

**Tried.** A model had each replica first name only those of its twins that are not clear, and then read only their families. For an empty queue on three stores, as medians of seven reads, at a load average near 300 on 32 cores:

| Pairs | Now | Tried |
| --- | --- | --- |
| 2,000 | 156 ms | 223 ms |
| 20,000 | 973 ms | 2,720 ms |

The figures are noisy, but it still grows, since each replica looks up every name. It would take an index of doubts that is kept up as facts change. That was not built: a change that it missed would be a false all-clear, and the bug costs only time.

**Test.** `store` `TestAPageOfTheQueueDoesNotReadEveryPairOfTwins`, expected to fail.
