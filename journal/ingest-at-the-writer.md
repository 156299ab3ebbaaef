# Deciding a report at its writer

## The problem

Release 0.2.0 checked a report with up to three read barriers before saving it, and one after. Each compared every log of the partition, fetched whatever
was in flight, and made sure that all which it had seen was saved. Nearly all of them found nothing. Saving a report cost 69 µs of the stores' time, of which
34 were barriers. On the field workload it cost 277, of which 111 were barriers and 57 the search of blocks for first copies.

The floor is about 4 µs over three replicas: 0.2 to parse, 2.2 to pack, and 1.3 for claims and verdicts. That assumes full blocks and large batches.

## Options

| Option | Result |
| --- | --- |
| The store that takes a report compares sums of the home-only logs | A trial patch. It more than halved the cost on tidy data at three stores. Above five stores that store holds few of the partitions, and it did nothing for retries. |
| Append on condition that the replica's sums match | On paper. It needs no round of its own. But a log has no holes, and one replica that takes a record spreads it, so a refusal by the others would come too late. |
| Give the writer a lease, and make all other writers wait it out | On paper. It needs no round either, but a right answer would rest on clocks, and a killed writer would stop its partitions for the length of the lease. |
| Take a barrier at the writer when sums differ | On paper. One partition's fetch would hold up every row that was gathered with it, closures included. |
| **Compare sums at the writer, and refer the rest back** | Chosen. |

The shared logs always differ under traffic, so sums of them would seldom match. But nearly all that is in flight is the writer's own, and it knows its own records from the moment
that it numbers them. So the sums leave out the writer's life. For its own home-only log a replica gives ranges, and the writer waits up to 100 ms for its own disk to catch up.

One round of calls is left before an append that has any row to check. It is shared by all those rows, reads no disk and fetches nothing. It goes to all replicas, and the first majority
decides, whether it agrees or not. To wait for a majority that agrees would wait for a paused store just after a failover, when the other two differ.

A writer may change only a stamp. Whatever keeps a report at home or refuses it must rest on saved records, so that goes through the barrier as before. The same `decide` runs in both places.

## The second look, and a wrong guess

An all-clear and a withdrawal that is kept at home each look again once saved. We took it that the all-clear's look could simply use the sums in its receipts. Working through the orders showed otherwise.
Let the replicas be P, Q and R. R appends the all-clear and reports no withdrawal. The withdrawal is then saved on Q and R, and its barrier meets P and Q, which lack the all-clear. Then P appends the
all-clear, and still lacks the withdrawal. Both are saved, and neither has seen the other.

A barrier reads a majority but does not write to it. So the withdrawal's look now runs on each replica of a majority, after that replica has caught up and so holds the withdrawal. Kept withdrawals are rare, so the cost is nil.
`TestAKeptWithdrawalLooksOnEachReplicaOfAMajority` forces that order, and fails if one replica looks alone. `TestARowIsDecidedAgainstAllThatWasSavedBefore` races the two under cuts, kills and slow disks.

## Retries without blocks

The writer's table of recent records was a cache that could forget anything, so a miss proved nothing. It now forgets the oldest first, and keeps the highest number of each boot among what it has
forgotten. The surveys of other lives' blocks raise the same bounds. A miss above the bound is certainly new. The table also finds a report by its source, boot and number, so a repeat of a recent report
needs no search of every partition. Any other citation is sought in every partition, by sums first, and behind a barrier only after a hit. The table went from 48 to 72 bytes a record, and from a million records to 700,000 in the same memory.

A retry that is older than the table, or whose first copy another life wrote, still unpacks a block. Surveys now pick which. Each such retry makes the table larger, up to a thirty-second of the budget.
An index of stamps on disk would avoid even that, at about half again the size of the logs, and was not built.

## Gain

Two networks of three stores and the load generator shared four cores of a busy machine, one run each at `--step 2h`. The core-seconds are the stores' profiles while the storm was being saved.

| | Before: s; core-seconds | After |
| --- | --- | --- |
| Reference, `--scale 0.02` | 133; 315 | 29; 66 |
| Field, `--scale 0.01` | 504; 790 | 92; 203 |

The earlier field run shared its cores with a build and tests, so only its core-seconds mean much. Costs that come by the second shrink with the time, which flatters both rows.

On a quiet machine of 32 cores, `1d8e3fed` and a later build ran in turn, on three new seeds at `--step 2h`. That build also has other work on judging and spelling. Its core-seconds
run until all is packed, and the old ones stop when all is saved, so the gain is understated.

| | `1d8e3fed`: s | Core-seconds | After: s | Core-seconds |
| --- | --- | --- | --- | --- |
| Reference, `--scale 0.02` | 15.8, 13.8, 13.4 | 346, 310, 300 | 5.7, 5.6, 5.6 | 140, 142, 140 |
| Field, `--scale 0.004` | 9.0, 9.0, 8.7 | 169, 163, 159 | 4.4, 4.6, 4.5 | 56, 56, 56 |

The kernel charged the stores 61 µs a reference report there. The full storm was not timed.

## What is left

Until all is packed and judged, the reference storm at 0.02 takes 39 µs a report on the four cores, ten times the floor. Its batches have 17 reports, and its blocks a few thousand.

| Stage | µs |
| --- | --- |
| HTTP and TLS, at about 85 µs a request | 5 |
| Reading and stamping | 1.6 |
| Routing, and the writer's step | 3 |
| Appending on three replicas | 2 |
| Claims and verdicts | 9 |
| Packing, joining and counting | 11 |
| The collector, the scheduler, calls | 7 |

No function has over 6%. Two things were seen and not tried. Each replica packs and seals the same records for itself. And the last flush after a rush packs blocks that are joined a moment later.
A home-only report still takes a barrier after it is saved, to tell its sender whether a repeat has crossed.
