# Fewer bytes for the history: a table of sources, on the link only

## Problem

On three satellite links the merge waits for bytes. A stored body takes 6.5 bytes an observation on the reference storm, whose entropy is
3.98 without its intervals. A block holds one partition, so it sees one report in 256 of each source. It pays to say when that report
was made, again to say its number, and again for its stamp, though over all partitions the last two follow from the first.

## What was measured

Unless a row says otherwise, sizes are bytes for each distinct observation, on one store's real blocks from `drill --scale 0.1 --sources 400`,
seed 1. That has the full storm's 15,000 reports a source, in blocks a tenth as large. `field` was saved before retries were
recognised, so 31% of its records are copies. `experiments/table-of-sources/columns.patch` prints these figures. `source-order.patch`
beside it is the prototype, with the stream that lost; it applies to `a58d540`. Times are of one core, on a machine that was running a drill.

| | Reference | `field` | Cost |
| --- | --- | --- | --- |
| Stored body | 6.58 | 13.03 | 0.47 µs to encode, 0.15 to decode |
| Prototype: blocks against a table, with the stored body's entropy coder | 4.90 | 11.07 | Its encoder needs every record's rank: 32 bytes each, 2 GB for the full storm |
| Prototype: a stream in source order | 4.73 | not run | No block is whole until all are, and the importer sorts everything again |
| **Chosen: a table of guesses, and a range coder** | **4.63** | **6.58** | 1.5 µs each way, and 0.55 to build; 112 MB for the full storm by scaling |

The prototype's table had to be exact, so a record that it had not seen spoilt the block. The chosen one is keyed by sequence number and only
guesses. It can be built in one pass over blocks in any order, within any memory, and used by a store that has only its bytes.

A range coder decodes ten times as slowly as the stored body. That lost it the contest for storage, and matters little here: a satellite link brings
each of three stores 130,000 records a second. I had guessed 0.6 µs. The profile is flat, with a quarter in the coder itself.

Each change's own gain, by taking it out:

| Without | Reference | `field` | |
| --- | --- | --- | --- |
| Values in order of time (and not of source) | +0.08 | | |
| Lines, which hide a source's boots | | +0.09 | |
| The primer | +0.03 | +0.07 | I had expected 0.1 or more; it matters for small blocks and for text |
| One table for all (a table for a third of the partitions) | +0.33 | | |
| The same for a 32nd, which is one store of 100 | +1.87 | | No gain is left |
| Anchors every 16 (every 32) | +0.06 | | |
| Anchors every 16 (every 8) | -0.06 | | Not taken: the table, which history waits for, grows by 56% |
| The copies of retries | | -0.64 | They cost the stored body 1.63 |

## Column by column

| Column | Reference | Its floor | Prototype | `field` | Prototype on `field` |
| --- | --- | --- | --- | --- | --- |
| Position and clock, with the table's anchors | 3.23 | about 2.9 | 3.36 | 3.23 | 4.93 |
| Stamps, with the table's uploads | 0.07 | not in the floor | 0.07 | 0.21 | 0.14 |
| Thing, who told, how often, attribute | 0.52 | about 0.41 | 0.52 | 0.77 | 1.49 |
| Values | 0.44 | 0.34 | 0.55 | 0.92 | 3.11 |
| Confidence, and whether there is a rare part | 0.158 | 0.157 | 0.16 | 0.29 | 0.44 |
| Notes, places, bulletins, repeats, rulings | 0.19 | 0.173 | 0.24 | 0.54 | 0.97 |
| Copies | | | | 0.60 | in every row |
| Primer | 0.01 | | | 0.01 | |

The floors follow from the generator, by arithmetic. That of values is a gauge's noise (0.31) and the wrong guesses at a status (0.03), for a reader who knows the world; learning the world costs most of the 0.10 above it.
That of the third row is what is left of 3.98, and 0.12 of it is the attribute. Of the 0.3 above the floor in the first row,
0.14 is the price of not knowing a report's neighbours, which a stride of 1 would save. The rest, 1.44 bits, is the price of saying a number at all, which only sorting the whole
backlog would save. Against the full storm's 3.98, the link's 5.00 below is 26% over, with intervals, signatures, TLS and live traffic.

On `field` the guess was that boots, places and notes would matter most. They were copies and floats: one source in five sends 17 digits,
which made the stored body code every reading of that fact to 17 digits. Digits past an attribute's usual scale now go apart, at 0.45, which is their entropy.
The stored body was left alone: a second format would have to be read for ever, and the gain matters only on slow links.

## The protocol, broken on paper first

| First idea | What broke | What was built |
| --- | --- | --- |
| A table for each pair of stores | 4.96 at 3 stores, and nothing at 100 | One for the network. One store asks all its peers what they lack, and orders it; the maker reads other stores' blocks at home |
| Fetch it as one more stream | One stream of 18 would bring it after half the history | It crosses in parts of 16 KiB through the scheduler, after the summary, while history waits |
| Hold history from the moment of ordering | With no summary to carry, the link idles while the table is made | Hold only once it is made |
| Slow means a low measured rate | A store short of processor time measures one on fibre, and recoding would slow it further | Also require that its fetched blocks are not piling up |
| Keep the last table | Two stores that each think themselves first displace each other's tables for ever | Tables are kept by name, and one in use gives way to none |
| A relay recodes what it passes on | It would need a table for each origin | Relayed blocks cross as stored |
| Resume by the body's hash | A half-fetched stored body would be thrown away when the table came | It goes on as stored, if a quarter has crossed. Every store recodes a block to the same bytes |
| Bound a body by the text that it spells | 262,144 records can share one 30 MB note for a bit each, and sorting them reads it | Each record's size is counted before the sort |

And what broke only when it ran:

- The importer was to notice a lost table by 16 large blocks in a row that came as stored. A store's whole backlog in the test had
  fewer, so nothing was recoded after the exporter restarted. The exporter now refuses a fetch that names a table that it cannot get.
- The importer dropped its table when its backlog was empty, as it is for a moment whenever another exporting store is chosen. It now waits 30 s.
- A table made on a starved machine came 27 s into a merge of 35. The maker now says how many records must be left for it to pay.
- The first test of odd records tested little: a few wild sequence numbers made every track too sparse to keep, so nearly all records went along as a stored
  body. A golden table of 379 bytes gave it away.

## On real links

The full storm on three satellite links, on real machines, one run of the first version: history, live traffic and TLS took 5.00 bytes an observation,
against 6.7, and the merge 276 s, against a target of 235. The table had 8.6 MB. It was complete 20 to 27 s after the summary, so 5 million records crossed
as stored, and for 25 s the links ran under half full. Its readers had queued for cores behind the summary. Recoding took 91 of one store's 1,170 core-seconds, and making the table 77.

Since then the readers work beside the pool of cores, the exporter's other stores copy the table as soon as it is made, its parts get the waiting stores' streams, and recoding
goes ahead of other work. Their gains were not measured apart. Together, on a tenth of the storm over one simulated satellite link, the table was made in 8.5 s, while the
summary crossed, and the link stayed full: the merge took 64 s, 1.15 times its wire time, against 79 s and 1.34 on a busier machine before.

## Less processor time

Measured on one store's blocks of the full storm, with four threads of a busy machine.

| | Before | After | By |
| --- | --- | --- | --- |
| Reading 60 million records into the table | 75 core-seconds | 42 | Pages in a list and not a map, anchors written without being read, a lock for each source's run, and touching a run's pages together |
| Recoding a record | 1.83 µs | 1.59 | Sorting keys and not reports, and finding all uploads in two short loops |
| Restoring it | 2.18 µs | 1.98 | The same. A third of what is left is packing the stored body |

The builder spent four fifths of its time waiting for memory. The table grew by 0.05%. Sampling one record in four would be quicker still, but would blur the ends of uploads, at an estimated 0.3 bytes a record. It was not tried.

On `field` at full scale the maker spent another 257 core-seconds packing and sealing cut blocks, only to unpack them. It now reads the records, and packs just its four samples. That gain was not timed.

Putting the readers behind the summary's judging was tried again, to spare the picture. On a busy machine the table then took 35 s in place of 16, so half of them take turns with the summary's pieces, and the rest use idle cores.
Making it on every store, and merging their drafts, would by arithmetic take 1.4 s more off the merge on `storm`. It was not built.

While the table crossed and was read, the links had idled. The urgent lane's small blocks now fill that gap, as stored, and the table's parts outrank them at the gateway.

`TestHistoryCrossesASlowLinkRecoded` failed now and then because fetches that began in the second before the table was made went on as stored, and held it up for 20 s. Those with over 8 s to go are now recalled.
With three stores, 47,713 to 72,000 of 72,000 records had been recoded, and in six runs since, all were.

## Why `fibre` took more bytes than release 0.1.0

The full storm took 7.2 to 7.4 bytes an observation, against 6.8, though the stored body had not changed. On the same fiftieth of the storm both releases took 7.23. The difference was in the logs: under a
saturating storm a writer was often passed over as slow, so 3 to 10% of a partition's records lay in a second log, in blocks that cost 9 to 14 bytes a record. Among up to five stores a writer must now be five times
slower than the median, not twice. The full storm was not run again to confirm the gain.

## Each workload

Whole drills on seed 41, at a scale of 0.02 with 80 sources, five at a time on one overloaded machine. The first column is the link's bytes for each observation on `fibre`, where no table is made.
The second is all but the summary on one `thin` link. Both include TLS and live traffic, of which the second has several times as much, and its first seconds cross as stored.

| Workload | As stored | Recoded | |
| --- | --- | --- | --- |
| reference | 7.11 | 5.78 | 5.00 at a scale of 0.1 on `satellite`, seed 1 |
| reference, 4,000 sparse sources | 8.32 | 6.79 | |
| `uuid` | 7.74 | 6.26 | |
| `floats` | 9.44 | 8.13 | |
| `notes`, at a scale of 0.005 | 48.13 | 35.09 | |
| `lopsided` | 6.68 | 5.42 | |
| `loud` | 7.04 | 5.61 | |
| `field` | 11.83 | 8.31 | 0.1.0 takes 13.67 on `fibre`, so this is 61% |
| `field` with its copies, at 0.1, on `satellite` cut for 10 s in 60 | 13.03, bodies alone | 8.15 | 6.58 if every block were recoded; the table was late |

Since new reports share signatures, `field` at 0.02 on seed 7411, with 20 writes a second, took 12.60 as stored and 7.88 recoded on `thin`. Release 0.1.0 took 15.46 on `fibre`, so that is 51%. The summary added 2.28.

Another run of `field` at 0.1 had three links and 500 writes a second, with six stores on eight cores. It was short of processor time, and took 14.9. A store in that state stops recoding.

With 12 stores a side, at a scale of 0.05 with uploads every 30 minutes, on one `satellite` link (seed 43), one table crossed each way and all but the summary took 5.44.
At a scale of 0.02 on one `thin` link (seed 7412), 3 stores a side took 1.00 for the summary and 5.22 for all else, and 24 took 1.09 and 7.06, on an overloaded machine.
[A later entry](link-bytes.md) has the cause, the full storm at 100 stores, and each workload beside release 0.1.0.

## Left undone

- Stored blocks are not coded against a table. That would spare the merge 4 µs a record, but make saved data depend on something that all stores share.
- Blocks under 512 records, records with no clock reading, and relayed blocks gain nothing.
- The simulation's backlogs are too small to get a table. Deaths, restarts and a flapping link are tried in the store's own tests.
