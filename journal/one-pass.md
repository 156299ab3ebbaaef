# One pass at the importer, and counting when asked

The other replicas [no longer take the importer's pass](bugs/replicas-showed-a-faulty-importers-claims.md).

## The problem

Release 0.1.0 counted each record as it arrived, on every replica. The picture in memory said which records could be copies, and the ledger unpacked old blocks to look.
On tidy data that was rare. With a fleet's retries and late backlogs it was most writes: 60% of a store's time in the field storm, and rising with the history.
A picture on disk cannot give those doubts at all, short of a read for each write. And every start unpacked every block, to count it again.

## The roofline

Each imported record has to be unpacked once, hashed once for the holdings digest, written to three disks, and judged once. On the machine of the tables below, unpacking takes 120 ns,
the hash about 50, and moving and writing seven bytes three times about 30. A merge judges 0.7 claims for each imported record, and 0.1.0's rule took 230 ns for each.
That is about **360 ns**. Release 0.1.0 takes 1,910 there.

## Counting

| Option | Why it won or lost |
| --- | --- |
| Each session's highest number, in memory for each partition | It served briefly, while the picture moved to disk. It grows with the history, has to be rebuilt at a start, and doubts every late backlog. |
| Count when a tail is packed | Not built. In a rush each packing meets every large block of an untidy partition, so the work grows with the square. |
| The importer sends what its blocks add | Not built. A difference is true only beside exactly what the importer held, and under traffic no two replicas hold the same. |
| **A tally of named positions, brought up to date when asked** | It is true wherever those positions are held, in any order of arrival. So the same thing is handed to replicas, stored in the manifest, and extended by a status. A write does no counting. |

What each block holds of each session's numbers went from memory to a survey on disk. A count reads the surveys, and unpacks only the blocks that could hold a copy, one at a time.

A replica that adopts a tally no longer shows, in its digest, that it holds another history of some log. So it counts an adopted partition for itself within the hour.

## The pass

`BenchmarkImport`, on one partition of the full storm, in nanoseconds a record. The machine's speed varied by a third, so these are the least of three. Each includes unpacking.

| Step | ns |
| --- | --- |
| Unpack | 121 |
| Verify by the packed bytes; by the tree | 140; 302 |
| Survey | 207 |
| Count | 234 |
| **The pass**: all of those, and the run | **330** |
| The pass, with a fifth of the records again in another log | 615 |
| The same, when that log is held already | 806 |

Blocks are not made to wait for one another. A pass takes whatever has come for its partition and lane while it waited for a core, or for the pass before. With cores to spare that is
one block at a time, and the cost of looking into held blocks does not matter.

## Copying nothing

The pass took 330 ns a record in its benchmark, and about 800 in a profile of the full merge. The benchmark had one block. A real partition has two or three, of logs that share their busiest things,
and the pass copied each thing's records from all of them into one buffer. That was 20 of 96 core-seconds, and 300 MB of a store's heap. We now measure on blocks that a real store packed.

| Change | Why |
| --- | --- |
| A block is a *feed* of parts: at most about 500 records of one fact. Feeds are merged by fact, one after another. | Nothing is copied or held whole. Claims of one session that come from two blocks meet when the fact is pruned. |
| A survey is read from the block's head | The head has each session's first and last number, and decoding refuses any outside them. |
| Every record is counted at once. Only one whose number lies within another feed's or a held block's gets an imprint. | On tidy data hardly any does, whatever the history. |
| One hash serves the holdings digest and the label | The digest's is fixed by what 0.1.0 stored. |
| Superseded records are dropped going backward, against the few that their session keeps | Only the next record used to be tried, so a busy fact's sessions went through the whole rule. |
| A block is compared with those that it overlaps during the pass | It was unpacked a second time: 5% of a field merge. |

| Twelve real partitions, side by side on a busy machine | ns a record | Bytes allocated |
| --- | --- | --- |
| Before | 610 | 99 |
| Feeds, and [packed runs](packed-runs.md) | 467 to 539 | 24 |
| And a decoder whose tables fit the cache | 446 to 462 | 24 |

Times on these machines vary by a tenth, so later steps were counted in instructions, with Valgrind's cachegrind: 2,840 a record, and then 2,670, leaving out SHA-256. Unpacking is about 1,100 of those, hashing 340 and writing the run 220.
No function has over a tenth. Keeping records as the decoder's own cells to the end might save a fifth, at the price of a second reducer and a second counter, and was not built.

With a fifth of the storm on 8 cores, feeds, packed runs and some first work on the rule together took the quiet merge from 64.5 core-seconds to 34.1. Release 0.1.0 took 53.1 there.
Two later pairs, on new seeds and while that machine was slower, gave 41.6 against 67.8 and 45.0 against 60.5. So at that size **the aim of half is still missed**. Work for each teller of each block, and for each file, is about a sixth of the merge there.

## What each change gained at first

A fifth of the reference storm, with no traffic, from one snapshot, on 8 cores. One run each, and runs differ by up to a tenth.

| | Stores' core-seconds |
| --- | --- |
| Release 0.1.0 | 45.9 |
| **Now** | **64.5** |
| Now, but every tree built | 70.7 |
| Now, but no reduction, so that each replica unpacks, counts and judges for itself | 149.2 |

So the pass and adoption together save 57%, and [packed seals](packed-seals.md) 9%. **The aim of half of 0.1.0's time was missed:** the merge costs 1.4 times as much here, and 1.06 times on 32 cores.

| In the profile, core-seconds | 0.1.0 | Now |
| --- | --- | --- |
| Verifying and reducing, on the importer | 10.6 | 12.6 |
| Storing and applying, on three replicas | 14.6 | 2.6 |
| Judging | 12.3, on three | 22.8, on one |

The logs' share fell from 25 to 15, against about 5 by the roofline. Judging rose. A count of the claims judged showed that this is not repeated work: 9.5 million a network, where 8.3 million are needed.
A claim now costs about a microsecond, since it is read from a run and the rule does more.

A fiftieth of the field storm, under traffic, in turns:

| | 0.1.0 | Now |
| --- | --- | --- |
| Saving the storm, seconds | 198 | 109 |
| Merge, seconds | 15.4, 14.8 | 8.5, 11.5 |
| Stores' core-seconds | 107, 102 | 57, 74 |
| Copies, of what crossed; link bytes an observation | 31%; 17.5 | 2%; 14.3 |

The aim there was a sixth, and **that was missed too**, at least at this size, where the traffic is much of the work. The pass is 3.4 core-seconds of it, and comparing blocks that overlap the shared first half hour 1.6.
With 1% shared before the cut, an import of one source's reports costs 1.17 times as much as with none.

## A start

The manifest lists the blocks and the tallies, and says how much of each pack it covers. A start scans only the rest. Since an old manifest is merely one that covers less, it needs no
ordering with any other file, and is written only when much has come, or in a pause. The price is that a flipped bit is no longer found before the store answers. A read of that block still fails,
and the first round of scrubbing starts at once.

With a fifth of the storm a store answers 0.44 s after it is killed, against 5.2 s.

| Storms of 3% on the same stores, one run each | The first | The fourth |
| --- | --- | --- |
| Restart, seconds | 0.39 | 0.28 |
| Peak memory, MiB | 990 | 1,094 |
| Merge, seconds; core-seconds | 3.3; 20 | 6.8; 46 |

The fourth merge **misses** its aim of 1.4 times the first. [Most of that](later-storms.md) was in the exporter.

## What failed, and wrong guesses

- **We hunted the 1.4 to 2 s that an empty store took to restart, and it took 0.2.** The rest was the drill's own client, which was told to try again in a second and did. Release 0.1.0's figures include up to 2 s of that.
- **Holding a partition's verdicts until its last pass** should have spared judging its busiest things for each block. It gave 64.5 core-seconds against 64.0 on the reference, and 97 against 73 on the field storm, and was taken out.
  Where cores are short, the passes have already gathered a partition's blocks.
- **One queue of passes for both lanes** let an urgent block wait for a bulk block's core. Urgent records took 5 to 7 s on 8 cores; each lane now has its own.
- After 177 power cuts of a whole network, idle stores take 1.6 times the processor, and a status 2.3 times, against three and five before. Upkeep no longer walks the logs when nothing has changed. Repair still sums each life's log, and nothing retires a life.
