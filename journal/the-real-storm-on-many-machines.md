# The real storm, with a machine for each store

## Questions

On one machine of 32 cores, six stores, their gateways and the field nodes share the cores, and [the stores mostly compute or wait for one](where-the-time-goes.md). So that machine cannot tell whose work is whose. It leaves these questions about the full real storm, which is `--workload field --linked 1` under traffic.

1. When each store has eight cores of its own, and its calls cross a real network, how far is the merge from the wire's time, and do the stores still compute, or do they wait for each other?
2. What grows faster than the storm, and so does not show in an eighth of it?
3. Does it keep within `--memory 2GiB`?

Seventeen machines are the fewest on which the drill gives each node its own.

## The first run did not reach the merge

This was `11355cc8`, on virtual machines: eight cores for each store, one for each gateway, and six for each of four swarms. Their packets go through tunnels on their own cores, with a round trip of at least 2 ms.

    entente drill --hosts … --scale 1 --workload field --linked 1 --seed 60417 --step 2h --link fibre --writes 5000 --reads 1000 --sample 200 --memory 2GiB --profile

| Saved so far | Reports a second |
| --- | --- |
| 2 to 5 million | 630,000 |
| 8 to 17 million | 28,000 to 270,000 |
| 18 to 20 million | 8,000 to 70,000 |

At that rate the rest would have taken an hour, so I stopped it. Two million pairs of ids took 105 s to load.

The stores were waiting, and not computing: the slower network's used 1.4 to 7 of their 8 cores, and the other's stood idle until the next step. About ten batches were inside each store and thirty more queued, and 20 to 60% of requests were turned away. Those inside waited for a writer that was checking its rows with the replicas. My first guess was the pacing of uploads, but nobody followed the queue, and no call was asleep in it.
A store's live heap was 1.1 to 1.2 GB, of which the linking service's watch held 226 MB and the index of spellings 125 MB. Its disk had 4.5 GB after 20 million reports. Rounds of judging linked ids took 10 to 35 s, and ran back to back.

None of that had shown in an eighth of the storm on one machine.

`--step 2h` was my mistake, and made it worse: it has retries come millions of records late. [The causes and their remedies](saving-the-real-storm.md) have their own entry.

## The second run

This was `eb85d947`, with those remedies, on like machines, with the default step and seed 60418. The storm was saved once, under `--memory 2GiB`, and each merge began from its snapshot. Each column is one run.

Saving took 734 s, at 163,000 reports a second, and 276 s more passed until the stores had packed, judged their linked ids and tidied. They took 19,050 core-seconds, or 159 microseconds a report. The aim was 7,000, and release 0.4.0 took 26,000 on one machine.

| Writes and reads a second, a side | 500 and 100 | 5,000 and 1,000 | The same | The same |
| --- | --- | --- | --- | --- |
| A store's budget | The default, 25 GiB | The default | The default | 2 GiB |
| **The merge** | **168.8 s** | Stopped after 259 s | **Stopped after 609 s** | Stopped after 405 s |
| The limit: 1,371 MB at 300 Mbit/s each way | 18.6 s | | | |
| Import: half of the stores; the last | 28.7; 33.2 s | The last, 55.0 s | The last, 67.7 s | 97 of 119 million were in |
| Until then: computing; waiting for a core; on disk; sending; waiting for the partner; for others | 51; 22; 1; 13; 11; 2% | | | |
| Verdicts: half of the stores; the last | 133.8; 146.2 s | No status was answered | Nor here | |
| Until then: computing; waiting for a core; on disk; waiting for others | 52; 21; 1; 27% | 6.1 to 6.6 of 8 cores busy | | |
| From there to the last first list | 22.6 s | | | |
| The stores' core-seconds | 4,033 | | | |
| A write: median; 99% | 38; 348 ms | | | |
| A read: median; 99% | 40; 492 ms | | | |
| A store's peak memory; its disk | 3.0 GiB; 8.2 GiB | | | |
| The check | Passed | Not run | Not run | Not run |

With six stores, 90% and the last are one moment. The last was `tessaly-store-2` in both phases. It had fetched no more than the others and took no more processor time, but it spent 45 to 48% of its time waiting for a core, against about 22% for all. So it was on a slower or busier host.

## The answers

**1. The import is within twice the wire's time, and the merge is nine times it.** Four fifths of the time comes after the last import, while linked ids are judged. The stores then mostly compute. They take 34 microseconds for each report, or 11 at each replica, where a thirty-second of the storm on one machine had taken 4.3 when quiet. A store that has finished its hosts waits for the slowest, which is the 27%.

**Under the full traffic it misses the brief's ten minutes.** Every report had crossed in about a minute, and single facts could be read, but no store answered a status, and so none was asked for a list.

**2. Reads of busy linked facts take the processors that the rounds need.** Under the full traffic, three stores' profiles had 4,597 core-seconds:

| | Core-seconds |
| --- | --- |
| Reading single facts: fetching their groups' claims; judging them | 666; 612 |
| Judging groups for lists | 841 |
| Collecting garbage | 668 |
| Merging runs | 229 |

A plain busy fact is judged once for all who ask at a time. A linked one is judged for each read, with thousands of live claims. Rounds then outlast their callers, who wait 30 s. A round's first step, which judges hosts, goes on without its caller, but its second, which gives the other ids their rows, is then not begun. The logs have round after round that ended so, after 20 to 67 s. Many goroutines also waited for the one lock of the runs' cache, or were reading a run's index again, since that cache has 96 MiB whatever the budget.

**3. It does not keep within 2 GiB.** One store raised or ended `memory_short` 295 times in all, and each time its imports stopped. By 405 s the links had carried 2.5 GB, for 1.4 GB of need, and summaries had begun. Of a live heap of 1.3 to 1.6 GB, the spellings took 110 to 190 MB, the watches of linked ids 106, runs' indexes 100 to 120, and judging or reading busy groups 300 or more. A store also had 9,500 files and sockets open, 5,500 of them runs.

**What stands in the way,** in the order in which I would take it:

1. Share one judgement among the reads of a busy linked fact, and keep its verdict until one of its ids is written to.
2. Finish a round whose caller has gone, and let the next caller use it.
3. Let the caches grow with the budget, and split their lock.
4. Find why judging a group costs over twice as much at full size.

The small drills had not shown this, and nor could the drill's former traffic, which met no linked thing. So release 0.4.0's 209 s, which had that traffic and no first list, is not like these figures.
