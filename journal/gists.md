# Unpacking a block once

This is how release 0.1.0 did it. [One pass](one-pass.md) has replaced it.

## The problem

The merge missed its times because six stores ran out of processor. Each imported block was unpacked four times: once to
verify it, and once on each of three replicas. Each replica then hashed every record for the holdings digest, although
only a third of the records became claims.

A harness that replays a quarter of the full storm's partitions through one ledger showed where the time went. Its figures
are core-seconds for 60 million records. The machine's speed varied by half between runs, so judging, whose code hardly
changed, is the yardstick.

| Step | Verify, once | Store and apply, each replica | Judge, each replica | One side, in judgings |
| --- | --- | --- | --- | --- |
| Before | 26.9 | 50.8 | 10.2 | 20.6 |
| A gist for the replicas | 33.6 | 49.4 | 13.0 | 17.0 |
| And rivals | 46.2 | 32.3 | 13.1 | 13.9 |
| And tellers found in batches | 44.5 | 26.0 | 15.6 | 10.9 |
| And two plots for each fact | 32.3 | 21.2 | 13.5 | 10.1 |
| The same, on a storm with one log for each partition | 31.3 | 10.4 | 9.6 | 9.5 |

The first five rows are from a storm that was saved on an overloaded machine. A tenth of its records had been handed on to
second writers, so each partition had three interleaved logs, and 1 record in 1,500 was in two of them.

## Options

| Option | Why it won or lost |
| --- | --- |
| **The importer sends a gist** | It has every record in hand to verify them. It tallies them there, and writes down the end of each chain of superseded claims. A replica reads 20 million rows in place of 60 million records, and hashes none. It costs about 550 MB more to each replica, inside the network. |
| The origin packs latest claims apart | No extra bytes at home, but 8.4% more on the link, which is the scarce thing. See [latest claims first](latest-claims-first.md). |
| Only the importer judges, and sends verdicts | Not built. Replicas would have to prove that they hold the same claims, at about half the cost of judging. They would also stop being a check on each other. |

A replica already took the importer's word that a block was verified, so trusting its gist adds no trust. A gist is never
stored: a restart or a repair works from the block, through the same reducer. Where little is superseded, a gist is over three
times the block's size, and is not sent.

## What failed first

**The gist alone gained nothing on a replica.** A chain is known only by its first and last numbers. When another log held a
number between them, the replica had to unpack the block after all to see whether that was a copy. Thirty stray records were
enough to touch every page. Sending every number would settle the false alarms, but not the true copies, which need their
hashes. So the importer reads the small logs beside a block first, its *rivals*, and ends a chain at each of their numbers.
Whatever a replica holds, the count stays exact: a miss only costs the unpacking.

The better cure was upstream. A bulk upload now waits for its usual writer unless that is down or stalled, so the stray logs
are rare.

## Smaller things found on the way

| What the profile showed | Change |
| --- | --- |
| Doubts between the urgent and bulk lanes, which share every session's numbers, made a page be unpacked for nothing. | A piece remembers its kinds of thing. |
| Finding a block's 4,000 tellers took 300 ns each, in three cache misses one after another. | They are found 64 at a time, so that the misses overlap. |
| Adding the partner's claims to a fact moved its own, and a compaction then moved both again. | A fact has two plots. It costs 8 bytes a fact. |
| A block was copied five times between the importer's memory and a replica's. | Its bytes follow the request's CBOR. |
| Each store held 600 MB of blocks between fetching and judging them. | A third as much may be in flight. |

## Wrong guess

That judging would be the hard part to share, and decoding the part to tune. The decoder was already near its limit. The gain
was in running it less.
