# The figures of release 0.1.0

[Performance](../docs/performance.md) has today's.

Figures from one machine, otherwise idle unless stated: 32 AMD EPYC cores and 125 GB, running both networks (3 stores and 3 gateways each), the
simulated links and the field nodes. [drill.md](../internal/testkit/drill/README.md) defines each figure, and [the last section](#real-links) has those from
separate machines, with real loss. Every drill here passed its check, on a seed that nothing was tuned to. Every run is
listed, and each section names the commit that it timed. [Earlier rounds](merge-speed.md) are in the journal.

*Traffic* is 5,000 writes and 1,000 reads a second offered to each side. *Quiet* is `--writes 5 --reads 1`.

## The full storm

2 x 60 million observations, with traffic, at `081b2f0`. One merge followed the storm directly. The others started from
its snapshot, so with restarted stores, and were faster.

    entente drill --scale 1 --seed 8377 --dir D --link fibre
    entente drill --scale 1 --seed 8377 --dir D --again --link open --restart --retreaty

| Case | Target | Measured | |
| --- | --- | --- | --- |
| Link bytes an observation | 9 | 6.5 to 6.6; 6.7 with a store out | met |
| Merge on `open` | 12 s | 14.5, 13.8, 14.6 s | **missed** |
| Merge on `fibre` | 18 s | 16.8, 15.1, 15.3 s; 20.0 s directly after the storm | **missed** directly after the storm |
| The same, over the wire's 10.5 s | 1.25 times | 1.60, 1.44, 1.46; 1.91 | **missed** |
| A store's memory, at the peak | 3 GiB | 2.71 to 2.92 GiB | met |
| A store's disk, bytes an observation | 12 | 8.1 to 8.4 | met |
| Restart of a store | 15 s | 11.3, 10.8, 11.1 s | met |
| A new treaty | 10 s | 2.4 s in all three, with no read failed and the slowest 101 ms | met |

The processors are the limit on both links: the six stores use 285 to 468 core-seconds in a merge. Urgent things were
complete within 2 s in every run.

Calls during the merge have a target of 50 ms at the 99th percentile, and misses are in bold. No call took a second, and none failed.

| Milliseconds | Writes, 99% | Reads, 99% | Slowest call |
| --- | --- | --- | --- |
| `open` | **65**, **70**, **80** | 46, 47, **58** | 260, 206, 249 |
| `fibre` | **62**, 48, 50 (at the limit) | 48, 38, 41 | 166, 120, 137 |
| `fibre`, directly after the storm | **113** | **79** | 396 |
| `fibre`, `--kill-store` (merged in 14.0, 14.5 s) | 47, 48 | 36, 37 | 159, 151 |
| `fibre`, `--pause-store` (merged in 14.4, 14.2 s) | 49, 46 | 36, 38 | 483, 388 |

Packing during the cut cost 3,681 core-seconds over the six stores, which is 0.03 of a core over 36 hours. The drill
saved the storm in 301 s, in five-minute uploads, and packing ended 30 s later.

## Beside `baseline`

The tag `baseline` against `081b2f0`, in alternating runs with traffic. Each has its own snapshot and its own build of
the drill. This is a tenth of the storm; `baseline` was not run at full scale here.

    entente drill --scale 0.1 --step 30m --seed 8377 --dir D --writes 5000 --reads 1000    # then with --again --link open,fibre

| | `baseline` | Now |
| --- | --- | --- |
| Merge on `open`, directly after the storm, seconds | 42.8 | 2.28 |
| Merge on `open` | 22.7, 20.6, 30.6 | 1.70, 1.71, 1.92 |
| Merge on `fibre` | 18.9, 20.3, 27.7 | 2.05, 2.20, 2.13 |
| Writes, 99th percentile | 9.2 to 33 s | 30 to 172 ms |
| Reads, 99th percentile | 6.4 to 13 s | 21 to 113 ms |
| Stores' core-seconds | 416 to 877 | 39 to 52 |
| Link bytes an observation | 8.4 to 8.6 | 7.6 |

The host was contended during `baseline`'s third round.

## Other shapes of data

    entente drill --scale 0.1 --step 3h --seed 7104 --link storm --writes 5 --reads 1 --workload W

One run each at `e7e8522`, on 4 cores of a busy machine; [earlier rounds](links.md) include one miss. All meet both targets,
which are Parquet's bytes plus 10%, and 1.25 times the wire's time.
Parquet's bytes are those of one sorted file of the same fields, from a [separate experiment](block-format.md).

| Workload | Link bytes an observation | Parquet | Merge, seconds | Times the wire's |
| --- | --- | --- | --- | --- |
| `uuid` | 8.42 | 12.85 | 9.8 | 1.09 |
| `floats` | 10.23 | 13.91 | 11.7 | 1.07 |
| `notes` | 45.08 | 49.28 | 49.1 | 1.02 |
| `lopsided` | 7.46 | 11.57 on the large side | 16.1 | 1.09 |
| `loud` | 7.94 | 12.10 | 9.2 | 1.08 |

## Smaller cases

All meet their targets. Batched writes are at `081b2f0`, on 16 cores. The others are one quiet run each at `e7e8522`, on 4 cores of a busy machine.

| Case | Flags | Target | Measured |
| --- | --- | --- | --- |
| Batched writes, the senders on the same cores | `--scale 0.001 --burst 8000000` | 1 million a second | 1.44, 1.17, 1.19 million |
| Nothing to exchange | `--scale 0.001 --idle 30s` | under 10 kbit/s | 4.21 kbit/s |
| A month of history, then a 12-minute cut | `--scale 0.03 --sources 400 --step 1h --history 30` | twice the packed difference plus 1 MB: about 1.4 MB, at 7.6 bytes each | 0.65 MB for 26,168 observations |
| A link that drops every 20 s | `--scale 0.1 --step 3h --gateways 1 --link satellite --drop-every 20s` | under 10% sent twice | 2.4% more bytes over four drops; 100.1 s against 81.3 s without |

## Other waits

One round at `081b2f0`, on the merged networks of the drills above, resumed with `entente up --dir D --empty`, with no other traffic.
Single calls went over one connection from Python, and streams through `curl`. The drill's check did not cover them.

| Wait | 12 million observations | 120 million |
| --- | --- | --- |
| One JSON write: median and 99% of 300 | 2.4, 3.6 ms | 2.8, 4.7 ms |
| Status, likewise | 2.9, 4.4 ms | 3.2, 6.5 ms |
| The busiest fact, likewise | 3.3, 6.0 ms | 4.9, 9.0 ms |
| Its `/v1/history`: median and slowest of 5 | 137, 168 ms | 1.3, 1.6 s |
| Every report on the busiest thing | 0.43 s for 290,000 | 2.8 s for 2.1 million |
| A full NDJSON export | 10 s for 4.4 GB | 108 s for 45 GB |
| Refilling a wiped store, until it is ready and answers a status | 2.0 s | 18 s |

Packing at the real rate was last timed before `b64190e`, on a busy machine: with 463 single reports a second for 65 s and the link cut, it
kept up on 1.3% of a core of a store.

## Real links

The full storm, 2 × 60 million, on 11 machines. Each side has a one-core machine for each of its three gateways, and two
6-core machines that its three stores and its swarms share. Rate, delay and loss are applied to packets between the
gateways, at an MTU of 1,500, with a queue of about 50 ms at 5 Mbit/s. Each side is offered 5,000 writes and 1,000 reads a second.
Every run passed its check.

    entente drill --hosts … --index I --dir D --scale 1 --step 1h --seed 7301 --writes 5000 --reads 1000 --link open [--again] [--kill-gateway]

| Each link | Commit | Merge | Urgent things | New reports cross: median, 99% | Bytes an observation | Writes, 99% |
| --- | --- | --- | --- | --- | --- | --- |
| 15 Mbit/s, 90 ms, 1% loss; a gateway killed halfway | `52799d2` | 124 s | 12 s | 1.0 s, 2.9 s | 7.22 | 1.5 s |
| 5 Mbit/s, 600 ms, 0.5% loss | `52799d2` | 369 s | **60 s** | 1.3 s, **10.0 s** | 7.62 | 0.9 s |
| The same, but the three share one machine a side and 15 Mbit/s | `abf0227` | 313 s | 44 s | 1.5 s, 4.7 s | 7.52 | 1.1 s |

The merges meet their goals of 150 and 380 s. On separate satellite links, urgent things **miss** their 45 s and new reports
their 5 s; see [the cause](links.md#on-real-machines). Gateways have since been changed to fill such a link better, which was measured only on one machine.
The stores were short of processors, which shows in the writes,
and in the 12 to 17 s that each merge took after its last import.


## What a store needed

On one-core machines of 4 GiB.
Memory is the largest store's peak, and disk its files after the merge (`84eb539`). A gateway took at most 231 MiB.

| Observations, both networks | Field nodes | Stores a side | Memory | Disk | Saved a second in one network, batched |
| --- | --- | --- | --- | --- | --- |
| 12 million | 8,000 | 3 | 1.1 GiB | 112 MiB | 73,000 |
| 120 million | 8,000 | 3 | 2.6 GiB | 1,061 MiB | 107,000 |
| 120 million | 8,000 | 12 | 1.3 GiB | 286 MiB | 272,000 |
| 1,200 million | 1 million | 100 | 2.8 GiB | 439 MiB | 835,000 |

## Beside other systems

Measured at `8c5f500`. It is a tenth of the storm (2 x 6 million), on one 32-core machine.
*Quiet* is `--writes 5 --reads 1`. The systems took turns on the same 16 cores, three times each.

    entente drill --scale 0.1 --step 30m --seed 7243 --dir D --writes 5000 --reads 1000
    taskset -c 0-15 entente drill --scale 0.1 --step 30m --seed 7243 --dir D --writes 5000 --reads 1000 --again --link open,fibre,storm

| Seconds | Uncapped | `fibre` rate | `storm` rate | Link bytes an observation |
| --- | --- | --- | --- | --- |
| Entente, quiet | 2.25, 2.27, 2.27 | 2.66, 2.69, 2.54 | 8.77, 8.76, 8.70 | 7.6 |
| Entente, with traffic | 3.26, 2.86, 2.91 | 3.47, 3.35, 3.92 | 9.05, 9.12, 9.14 | 7.6 to 7.7 |
| NATS JetStream 2.15.3, one observation a message | 19.0, 12.8, 38.2 | not run | 50.3, 46.5, 46.9 | 43.0 to 43.7 |
| NATS JetStream, packed blobs of 1,000, synced | 1.00, 0.94, 0.94 | 2.03, 2.05, 2.05 | 13.7, 14.3, 18.5 | 11.4 |
| PostgreSQL 18.6, logical replication and a merge query | 18.6, 21.5, 18.5 | not run | 114, 115, 115 | 102 |
| DuckDB 1.5.1: export Parquet, copy, merge query | 1.98, 2.05, 2.05 | 3.13, 3.35, 3.20 | 10.6, 11.0, 10.8 | 8.2 |

The others ran through a loopback relay capped at the sum of three links, 300 or 45 Mbit/s each way, without the links' delay.
They carry no traffic, have names coded as integers, and do no TLS, signatures or time intervals. NATS keeps three
copies and merges nothing, and a packed report is unsaved until its blob fills. PostgreSQL and DuckDB keep one copy.
Parquet's time includes its packing, which Entente does during the cut. Their harnesses are not in this repository.

| Target, by medians | Quiet | With traffic |
| --- | --- | --- |
| 4 times as fast as NATS, one observation a message, uncapped | 8.4 times | 6.5 times; 3.9 for the worst pair of runs |
| 4 times as fast as PostgreSQL, uncapped | 8.2 times | 6.4 times |
| 4 times as fast as both at the `storm` rate | 5.4 and 13 times | 5.1 and 13 times |
| No slower than Parquet at the `fibre` rate | 0.83 of its time | **missed**: 1.08 times its time |

Packed NATS blobs are faster than Entente uncapped and at the `fibre` rate, and Parquet is faster uncapped. At the `storm` rate both are slower.
