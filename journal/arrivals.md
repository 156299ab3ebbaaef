# The journal of arrivals

## The problem

After an incident people ask what a command center knew at the time. Stamps say when a report was made, and not when it came. The store joins small imported
blocks, and retires summaries, so that cannot be worked out later. It has to be written down as it happens.

## Options

| Where | For | Against |
| --- | --- | --- |
| In each block's frame | Exactly as durable as the block | A new block format, and new paths through repair, joins and backups. Summaries and documents would still need a journal. |
| A file on each store | Simple | Neither replicated nor backed up, and three replicas would tell three times. |
| **Records in the private lane** | Replication, repair, moves and backups come free, and the lane never crosses | Written after the blocks, so a crash leaves a few seconds unknown. |

Writing the entry first would close that gap, but would then name ranges that never came. "Unknown" is the honest failure.

## Size

These are estimates. A steady flow touches most partitions every second. An entry each second, with spans as they go over the wire (28 bytes each), would come to 1.3 GB a day,
five times what the storm's own rate takes in blocks. So entries cover five seconds, in which a log's ranges join, and spans are grouped by life and lane, at about
8 bytes each: some 70 MB a day. An idle link writes an entry only when a document comes.

A thing is one minute of the journal, which spreads it over the partitions, and lets an hour be read without a scan.

## What it does not yet give

An entry names ranges. An imported block does not say which record has which position, so once small blocks are joined, the importer alone can place a record
only between the first and last arrival of its block. The origin keeps positions, and can cut any range again. A backlog's large blocks are not joined, and stay exact.

## Replaced by checkpoints

[Checkpoints](checkpoints.md) note what is held, and not what came, so what a crash leaves unnoted is simply in the next one. The list of arrivals is now their differences, and the store's
writer, its task and five hooks are gone. That loses the gateway's name and the five-second grain, and ends the 70 MB a day. Old entries are still read.
