# Finding differences: frontiers

## Problem

When a link returns, each side must learn what the other lacks. After a clean cut that is nearly everything, and a record packs
into 7 bytes, so a method that names records can cost more than sending them. After a short cut on a long history it is nearly
nothing, and the cost must not grow with the history.

## Contest

Code: `journal/experiments/differences`. One partition of both networks' full storm; the 30 days replay it twenty times, with new
logs each day. The program checks that each method finds exactly as many records as differ.

- **Frontiers**: package `frontier`. A summary goes one way and spans come back, in the real CBOR.
- **Ranges**: range-based set reconciliation in order of stamp. A range that differs is split in 16, or listed if it has under 32 ids.
- **Tree of ids**: the same walk over the hexadecimal digits of ids.

The last two run on real ids, but their messages are counted, not sent: 16 B for an id or a fingerprint, 4 B for a range's bound.
Their indexes are built before the clock starts. Bytes are for both directions; a message is half a round trip.

| Case | Packed difference | Frontiers | Ranges | Tree of ids |
| --- | --- | --- | --- | --- |
| A 36-hour cut: 370,004 differ | about 2.6 MB | **216 B**, 2 messages, 2 µs | 4.5 MB, 7, 28 ms | 4.1 MB, 7, 15 ms |
| 30 days, then a 12-minute cut: 1,960 of 7.4 million differ | about 35 kB | **274 B**, 2 messages, 2 µs | 21 kB, 8, 0.1 ms | 1.2 MB, 8, 59 ms |
| 30 days, nothing new | 0 | 166 B, 2 messages | **16 B**, 2 | **16 B**, 2 |

The packed differences are estimates, from the bytes a record in blocks of that size.

## Choice

Frontiers. After the long cut the others spend 11 to 12 B on each differing record, more than the record itself, and three and a
half round trips, which is 2 s on a satellite. They also need every id ever held in an index, 1.9 GB for one storm, and they yield
lists of ids where the sender has packed blocks. Ranges are respectable after the short cut; the tree of ids is not, because hashing
scatters neighbours in time over all its leaves.

What it costs:

- With nothing new, a summary is ten times a fingerprint, for each partition. It has to be kept off an idle link.
- Frontiers compare positions, not contents. An observation that was retried into two logs crosses twice and is counted once
  afterwards, and damage to a held block must be found by its checksum or seal.
- It works only because a log has one writer and one life.
