# Following the bottleneck of the merge

The first commit that did the whole job is tagged `baseline`: `97d915876025c450cf544d0fe5fbdc25af0bd92b`.

All runs here are the full storm on one 32-thread virtual machine, with six stores, six gateways and the load generator
sharing it, and 5,000 writes and 1,000 reads a second on each side unless stated. The machine was shared with other
work, and **its speed varied by a factor of 1.6 between runs**: verifying the same 120 million records took 40
core-seconds in one run and 67 in another. So the profile shares below are better evidence than the times.
[The figures of 0.1.0](figures-of-0.1.0.md) have the alternating runs on a machine of their own.

| Step | What the profile showed | Change | After |
| --- | --- | --- | --- |
| 1 | At a tenth of the storm, 62 s. A quarter of store time went on JSON for 1,000 inputs a read. | 100 inputs a page. | |
| 2 | A third of a merge went on settling doubts. Under load, stores had taken each other for dead and hedged, so each partition had three interleaved logs, and each block made the others be decoded whole. | Suspect a peer only beyond its *slowest* recent ping, not its mean. Decode only the pages that hold doubted things. | Full storm, `fibre`: 69.7 s |
| 3 | The collector: 31% of all time, nearly all cache misses on four million small claims arrays. | Claims in a few large arrays for each partition. Huge pages. | `open` with 50 writes a second: 12.2 s. `fibre` under full load: 26.9 s |
| 4 | 3.8 GiB resident for 2.2 GiB live. | No pointers in a fact. A soft memory limit just above the live heap. | 2.9 to 3.1 GiB at the end, 3.3 to 3.6 at the peak |
| 5 | New reports took 12 to 26 s to cross at the 99th percentile. The receiver stored bulletins one at a time, each behind bulk commits and busy partitions, and so fell ever further behind. | Read ahead and store all waiting bulletins at once. Small commits pass large ones. A busy partition holds up no other. | 1.3 to 2.4 s |
| 6 | Urgent things finished *last*. A job of eight small blocks went to the back of the queue for a core 24 times. | The urgent lane gets the next free core. | 2.9 s, from 28 to 36 |
| 7 | Writes waited 0.3 to 1.4 s at the 99th percentile. | Bulk work stays within the store's share of the machine, with spare threads for requests. | 0.12 to 0.22 s |
| 8 | Unpacking, four times for each block, was 35%, and counting at every replica 10%. | [Gists](gists.md). | With 50 writes a second: `open` 9.5 to 12.9 s, `fibre` 11.4 to 13.6 s |
| 9 | Single calls, and what a collection does to them. | [Shared calls](single-calls.md). A third as many fetched blocks in memory. | Full load: `open` 10.3 to 12.8 s, `fibre` 12.5 to 13.5 s, 2.8 GiB at the peak |

Steps 8 and 9 were timed on a machine of their own, with the drill's check left out.

## Checked runs before the last

[The figures of 0.1.0](figures-of-0.1.0.md) have the last round. These came before it, on an idle 32-core EPYC, with the standard traffic.
Every one passed the drill's check. Figures after a semicolon are of the merge that followed the storm directly; the
others started from its snapshot.

| Full storm | `afdecb2`, seed 317 | `6126865`, seed 6151 |
| --- | --- | --- |
| `open`, seconds | 16.4, 17.9, 21.0 | 14.0, 14.6, 13.1 |
| `fibre`, seconds | 17.8, 20.3; 22.1 | 15.3, 16.7, 14.8; 19.2 |
| `fibre` with a store killed, and paused | 19.3, and 18.3 | 14.5, 14.8, and 13.8, 13.9 |
| Writes at 99% on `open`, ms | 129, 116, 164 | 69, 80, 60 |
| The same on `fibre` | 91, 94; 111 | 47, 67, 45; 101 |
| The same with a store killed, and paused | 172, and 110 | 43, 49, and 51, 47 |
| Reads at 99%, ms | 67 to 95 | 35 to 58; 75 |
| Slowest call, ms | 626 | 440 |
| Stores' core-seconds | 424 to 567 | 298 to 386; 453 |
| Peak memory, GiB | 3.21 to 3.40 | 2.72 to 2.89 |
| Restart, seconds | 5.4 | 10.7, 11.6, 11.7 |
| New treaty, seconds | 2.4 | 2.0, 2.7, 2.8 |
| Packing, core-seconds | 3,293 | 3,076 |
| Batched writes, millions a second | 1.62 | 1.31, 1.37, 1.38 |

A tenth of the storm at `6126865` took 1.66, 1.70, 1.75; 1.96 s on `open`, and 2.00, 2.14, 2.28 s on `fibre`. In turn with
it, `baseline` took 17.9, 16.9, 20.0; 20.3 s, and 14.7, 14.9, 19.3 s. At `8c5f500`, directly after its storm, a tenth took 2.53 s on `open`.

The merge that follows a storm directly is slower than those from its snapshot, whose stores have just restarted. The
cause has not been found. Nor have the checked runs matched step 9's unchecked ones.

## What was tried for latency, and dropped

One snapshot, `fibre`, one run each, on a quiet machine. Threads are each store's `GOMAXPROCS`; bulk is how many may merge.

| Threads | Bulk | Scheduling of bulk threads | Merge | Writes, median and 99% |
| --- | --- | --- | --- | --- |
| 8 | 6 | normal | 37.9 s (its host was contended) | 258 ms, 803 ms |
| 8 | 6 | `SCHED_IDLE` | 53.5 s (likewise) | 65 ms, 348 ms |
| 8 | 6 | `SCHED_BATCH`, long slices | 22.9 s | 95 ms, 324 ms |
| 14 | 6 | `SCHED_BATCH` | 26.7 s | 42 ms, 266 ms |
| 14 | 7 | `SCHED_IDLE` | 37.5 s | 12 ms, 176 ms |
| **12** | **4** | **normal** | **23.6 s** | **29 ms, 122 ms** |

Demoting the bulk threads helps the median and does little for the tail, probably because a starved thread can be holding
a partition's lock or keeping the collector waiting. It also slows the merge, for a reason that was a surprise: **quick
writes cost more**. When a write takes 12 ms there is nothing to batch it with, so each pays for its own calls and three
syncs, and the stores' total rose from 550 to about 1,000 core-seconds. Pacing writes during a merge was then tried, at one
call in 8 ms to each writer. It is kept, but its gain (950 to 918 core-seconds) is within the noise.

## The other things that users wait for

Timed on a fifth of the storm. The worst by far was the full NDJSON export, at 118 s for 24 million observations, all of
it JSON encoding on one core. Encoding chunks on eight cores brought that to 29 s, and the busiest thing's history from
5.1 s to 2.3 s. A lone write took 4.5 ms because it sat out the rest between time rounds that is meant to gather a crowd;
without that rest it takes 2.6 ms.

## Wrong guesses

- That the disk would be the limit, at 2.7 GB of blocks over one device. It never was; the processor was.
- That the merge's own work would dominate. With little other traffic it is 310 to 520 core-seconds. The 12,000 calls a
  second that go on beside it add 8 to 18 cores for as long as it lasts, so every second saved is saved twice.
- That slow early progress was a stall. It is the depth of the pipeline: a block counts as imported only after three queues.
- That blocks of one partition, arriving apart, had its facts judged twice. A count showed 41 million claims judged for 40 million held.

## Tried late, and left out

| What | Result |
| --- | --- |
| Profile-guided compilation | Three alternating runs each. `fibre`: 13.2, 12.1, 11.9 s against 13.5, 12.5, 12.8. `open`: 11.4, 11.6, 11.8 against 12.8, 11.7, 10.3. Perhaps 4%, but within the spread, and it makes every first build recompile the standard library. |
| A copy of its bulletin's name in each claim, in place of a shared handle | About 2% of the merge, for 44 MB a store. The names are now held by number. |

## What is left

Under full load the six stores spend about 290 core-seconds: judging 75, verifying 64, applying gists 56, the public API 22,
and the collector and page faults 30. On `fibre` the wire is now the limit. On `open` the processors are all busy, and single
calls wait for them. Most of the slow calls fall in the first two seconds, when each heap's spare room is first touched. Touching it
beforehand, or letting the import start gently, has not been tried.
