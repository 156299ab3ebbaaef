# Claims: flat arrays, not Pebble

The arrays were release 0.1.0's. [The picture on disk](picture-on-disk.md) replaced them, and the experiment now runs that in their place.

## Problem

A verdict needs each source's latest claim on a fact: 40 million claims after the storm. Every record of a merge updates them at
three replicas, and a new treaty reads them all. They can be rebuilt from the logs, so they need not be durable.
[claims-in-memory.md](claims-in-memory.md) has the layout of the arrays.

## Contest

Code: `journal/experiments/claims-store`. Eight partitions of both networks' full storm: 3,573,092 records in sorted blocks, which
leave 1,228,363 claims. Times are processor time on all threads, from one run on a shared and busy EPYC; a read is the best of three.

Pebble 2.1.7 got its best case: blind merges of only the last record of each run, in key order, with no write-ahead log, and a 64 MB
cache for 33 MB of tables. It did less work than package `picture`, which also keeps lineage and twins, flags possible duplicates,
and judges what it reads (under no treaty).

| | Flat arrays | Pebble |
| --- | --- | --- |
| Apply, ns a record | **96** | 453, and 161 more to compact |
| Read every claim, ns a claim | 121, judged | 107, not judged |
| Read one fact, µs | 6.3, judged | 5.3, not judged |
| Bytes a claim | 53, in memory | 27, on disk |
| After a restart | rebuilt from the logs | open in 4 ms |

## Choice

Flat arrays. A merge applies 360 million records. Scaled up, that is 35 core-seconds against 163, or 221 with compaction: on 32 cores,
1 s against 5 to 7 s of a merge that should take 12. At full size Pebble's tables would be thirty times as large and compact more.

The choice rests on writes alone: with its data cached, Pebble's reads were no slower, though it did not judge them.

What it costs: about 2.1 GB for the merged storm, so a store's share of the claims must fit in its memory, and a restart must decode
and apply every log before the store answers. Pebble would be the better choice for a store with far more claims than memory.
