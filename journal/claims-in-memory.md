# Claims live in memory, in small flat arrays

This was release 0.1.0's layout. [The picture on disk](picture-on-disk.md) replaced it, so the experiment's "arrays" are now today's picture, with no disk.

## The problem

A merged storm is 120 million observations. About 42 million of them can still matter to a verdict, on 4 million
facts. Every replica must file all 120 million during the merge, judge every fact before the merge counts as done, and
judge them all again for a new treaty, within 3 GiB for the whole store. The logs are the truth, so claims need not be
durable. The question was only where to keep them.

## The contest

`journal/experiments/claims` feeds the same packed blocks to three candidates. It runs a thirty-second of the storm
in a thirty-second of the partitions, so each partition is as full as at full size. Times are CPU of the whole process,
less decoding, from two runs on a shared and busy 32-core EPYC virtual machine.

| Candidate | Apply, a record | Judge everything | Memory | Disk | One garbage collection |
| --- | --- | --- | --- | --- | --- |
| Flat arrays (`internal/picture`) | 158, 192 ns | 0.29, 0.36 s | 69.5 MB | none | 0.03 s |
| A Go map of records for each fact | 423, 360 ns | 0.57, 0.80 s | 372.5 MB | none | 0.25 s |
| Pebble: blind merges, no write-ahead log | 522, 600 ns | 1.12, 1.22 s | its tables and cache, off the heap | 54.8 MB | 0.005 s |

The two losers were given an easier job: they keep only the highest sequence number, report no possible duplicates,
and store no verdict or digest. Maps would need 12 GB at full size. Pebble would need almost no memory, but three times
the CPU in the merge, and 14.6 bytes of disk an observation, which alone is over the 12 allowed for everything.

The arrays were then run at full size (`-share 1`): **1.97 GB**, 181 ns a record, 11.6 s of CPU to judge everything, and
0.6 s of CPU for a collection.

What the winner costs: a restart must decode every block again, and a store's share of the claims must fit in memory.

## The layout

- A claim is 32 bytes with no pointer. Era, exponent, kind, confidence and lineage take few values together, so they are
  one interned *shape*. A sequence number or mantissa past 32 bits takes 16 more bytes in a side table, and a note,
  location or lineage 56. Side tables and text values are freed when their claim is replaced. The first sketch was 40 bytes;
  32 saves 330 MB and is a size class of the allocator.
- A fact with up to 96 claims is edited in a scratch copy and stored at its exact size. A larger one gets a hash index
  and is edited in place, so one write takes 0.7 µs on a fact with 30,000 claims and 1.3 µs with 500,000.
- An observation's id is not kept. It is hashed again from the claim when someone reads it.
- Facts are judged on copies, about a thousand claims at a time, outside the lock that writes need.
- A read of one fact judges it afresh and stores nothing. So it never waits for a new treaty to be worked through, and
  reading under another treaty is the same code. The price is 10 ms for 30,000 inputs, and 250 ms for 500,000.
  [A second pass](verdict-rule.md#a-second-pass) cut the first to about a third.
- Lists, searches and tiles scan. With no index to keep up, they cost the merge only a few fields on each fact.
  [internal/storage/picture/README.md](../internal/storage/picture/README.md) has the times.

## What may be dropped on arrival

A higher sequence number alone would hide a device that restarts its count, so the rule also looks at stamps. The first
version here compared (era, latest), which prunes across eras. It was given up before it ran: when a newer era has a
lower label, it drops a renumbered device's report unseen. `verdict.Supersedes` never prunes across eras or boots, so
**each new era or boot adds a claim for every source and fact that reports in it**. Nothing reclaims those yet.

A retry's copies are all kept and folded when judged, since a wider copy can supersede what the narrower does not.
The highest sequence number of each session is always kept, even of a bulletin, where only the first telling counts.
That is what proves a higher one new, and spares the ledger a search.

## Wrong guesses

The aim was 60 ns a record, on the reasoning that two records in three are passed over. `BenchmarkApply` first gave 171.
A sixth of that was cache misses in reading each held claim's teller for its session, and a seventh was a hash index
of facts, which a walk of the thing's two facts replaces. Struct copies were most of the rest that could be saved. It now gives
97 to 119 ns, with a flat profile, so the aim is missed by nearly two. Judging takes 190 to 220 ns a claim, seven tenths of it in the rule itself.
