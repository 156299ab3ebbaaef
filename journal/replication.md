# Replication at home: leaderless logs, not Raft

## Problem

A write is saved once a majority has synced it. With a store killed at the peak, 99% of writes should still take under 50 ms, and none
a second. Observations never change, so they need no agreed order, but Raft is the well-tried way to get a majority's copy.

## Contest

Code: `journal/experiments/replication`. Both run on one harness: three nodes in one process on 8 threads, 256 partitions, one event
loop and one file a node with group commit and real `fsync`, and 250 µs of delay on each message. A client tries the partition's last
good node, and the next one every 40 ms.

- **Leaderless**: any node appends the write and copies it to the others.
- **Raft**: `go.etcd.io/raft/v3` 3.7.0, a group for each partition, with pre-vote, asynchronous storage and shared syncs. An election
  starts after 10 to 20 silent heartbeats.

Throughput is from 256 clients with batches of 100 records. Then 5,000 single writes a second arrive on schedule, and one node falls
silent; the last two rows cover the 4 s after that. Ranges are over four runs, on an EPYC whose load average from other work was over 170.

| | Leaderless | Raft, 100 ms heartbeat | Raft, 10 ms heartbeat |
| --- | --- | --- | --- |
| Million records a second | 2.2 to 3.6 | 1.8 to 2.4 | 2.0 to 2.5 |
| Processor µs a batch | 64 to 114 | 145 to 165 | 157 to 189 |
| Idle messages a second | 0 | 10,300 | 102,000 |
| Idle share of a core | 0% | 4 to 5% | 41 to 53% |
| Median write, calm, ms | 1.8 to 2.2 (see below) | 1.9 to 2.3 | 2.0 to 2.4 |
| After the death: 99th percentile, ms | **13 to 44** | 1,170 to 1,254 | 42 to 44 |
| After the death: slowest, ms | **50 to 77** | 1,774 to 2,826 | 166 to 329 |

One leaderless run stalled in its calm phase, with a median of 841 ms and a 99th percentile of 1.6 s. The cause was not found; the
three nodes shared one disk with the other work.

Where it is not like for like:

- The leaderless entrant is a model of the write path of `internal/store`, not the store. It has no repair, read barrier or pings,
  so its idle cost of zero flatters the store. Raft's figures include the catching up and leadership that those stand in for.
- Neither has sockets, TLS, stamps or a picture, and messages are not serialized. The throughputs are not the product's.
- Raft keeps its whole log in memory here, and its heartbeats are not coalesced or silenced for idle groups, as a production system's are.

## Choice

Leaderless logs. Throughput does not decide it: the ranges overlap. The stall does. At a 100 ms heartbeat, Raft holds a third of all
writes for one to three seconds. At 10 ms it meets the target, but any pause of 100 ms then risks elections, which is not a setting for
one-core stores in the middle of a merge. And stores would still need the exchange of logs to import from other networks, so Raft would
be a second mechanism.

What it costs: a hedged write can land in two logs, so everything counts by id. A read needs a barrier over a majority. Repair,
changes of map and stores that lost their disks are this project's own code, where Raft would have brought proven answers.
