# What a year of restarts costs

## The problem

    entente drill --scale 0.001 --sources 50 --step 12h --writes 100 --restart --history DAYS --dir D

That keeps the same 120,000 observations, and restarts every node daily. After 90 days a merge took ten times as long as after one. Over half of it related pairs of eras, and over half of a read walked the logs of ended lives.
The aim was that after 365 days a merge, a restart, a read and idle memory cost at most twice what they do after one. **All four are still missed.**

## Eras

Every crossing between two networks bears on every pair of their eras. So the work grows with the cube of the days, and the knots with it. Partners on earlier releases must get the same verdicts, so no floor may move by a millisecond.
`TestRelationsAreThoseOfEachPairByItself` holds the new code to the old.

| Design | Merge after 90 days, core-seconds |
| --- | --- |
| Four look-ups in maps for each crossing of each pair | 43 |
| Each era's *view* of the crossings is an array, made once. A pair is one pass over two. | 8.1 to 9.3 |
| And [a shortcut for eras that gaps part](experiments/eras-parted-by-gaps.patch), with the kept frontiers below | 8.6 |
| **In its place, each view is sorted once, and a pair keeps only the knots round its first era's life** | 4.5 |

The shortcut was exact, and made the benchmark several times as quick. But the benchmark had a power cut every night, and in the drill only 17 of 316 home crossings were one-way: a restart usually keeps some clock.

To keep relations across policy versions was the plan, and was not built. Over two-way crossings a new one bears on every old pair, so a kept relation is not always the one that a partner works out.

What is left is a pass over every crossing for each pair that is asked for: 9 of 32 core-seconds in a cold merge after 365 days. If no clock has broken, a floor is just the greatest that any crossing gives, which a loop might find in a third of the time.
To lose the cube, the rule itself must let distant crossings lapse.

## Frontiers

| Option | |
| --- | --- |
| Fold ended lives into one entry | Not built. An ended life's log can still grow at a replica, and every reader of a frontier would have to open the fold. It alone would save the memory. |
| **Keep each scope's entries and summary until a log in that scope grows** | A scope is known by which origins and lanes it accepts, so no caller changed. Replicas that agree compare two summaries, and walk nothing. |

`Minus` is now one walk of both frontiers, a watch passes over partitions that have not changed, the meter looks only at those that have, and the smallest surveys stay in memory.
A write still makes the next read copy its partition's entries. These were not timed alone; at 90 days they took frontiers from 12% of a merge's profile to out of its top 70 functions.

## Where it stands

Five cores of a busy Xeon. Every check passed, but for the one run below. After 90 days, from one snapshot with `--again`, in turns. The later build has other work on judging and writes too.

| | Merge, s | Core-seconds | Median read in it, ms | Restart, s | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| `c97909f8` | 9.5, 10.1, 10.4 | 43, 44, 46 | 672, 672, 721 | 2.7, 3.1, 3.2 | 1,036 to 1,129 |
| Now | 1.3, 1.5, 1.5 | 4.4, 5.0, 5.7 | 20, 24, 18 | 1.2, 1.3, 1.4 | 563 to 587 |

One run each, merged directly after the storm:

| Days | Merge, s | Median read in it, ms | Restart, s | Memory after it, MiB |
| --- | --- | --- | --- | --- |
| 1 | 0.42 | 6.2 | 0.25 | 301 |
| 365, with 727 eras | 1.06 | 15.4 | 2.46 | 903 |

With `--again`, every store has only just started in a new era, and the merge after 365 days takes 6.7 to 7.9 s.

- **A restart** spends 0.38 s verifying 1,442 documents on one core, and 0.25 s on the manifest. The other 1.8 s were not traced.
- **The live heap** is 313 MB: about 135 for relations and views, and about 90 for copies of the list of logs. The rest of the memory is the collector's room.

One of those two cold merges failed its check, and the drill was at fault. It took an import point of the era before for a claim, since the clocks had been set back and that era's labels were the later. It now compares the eras too.

## Names and accounts

Neither was changed then. [Names have since been freed](freeing-names.md).

A teller's numbers are kept, with no pointer, in runs' tables, frozen claims and several caches. If one were freed and interned again under another number, two claims of one session would stop superseding each other, in silence.
The safe way seems to be to keep each teller's 32 bytes for good, and to drop and reload only its names. That needs every use of a name to go through a call.

Mapping the names from a file would need no such calls, and the kernel would drop the silent ones. It was not built, since a flipped bit on the disk would then change a report's source, with no checksum to notice.

What was done is to make a teller smaller. Tables with no pointers replaced four maps, and names are allocated together. `BenchmarkNewTeller` went from 435 bytes each to 279.

A partner on release 0.2.0 counts every document that it has ever held against the budgets. So they cannot be renewed while one may link.

## A second round

These were 365 days with `--again`, in turns, on five cores of a busy Xeon. Every check passed. **All four aims are still missed, by far.**

| | Merge, s | Core-seconds | Median read in it, ms | Restart, s | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 8.9, 8.5, 9.0 | 43, 41, 44 | 128, 95, 121 | 3.7, 4.0, 4.2 | 1,552 to 1,619 |
| After | 6.1, 6.2, 6.2 | 30, 30, 30 | 84, 86, 78 | 2.6, 2.6, 2.5 | 1,412 to 1,492 |
| One day | 0.5, 0.2 | 0.8, 0.7 | 2, 4 | 0.2, 0.2 | 182 to 188 |

The changes were timed together. These shares are from one profile before and one after.

| Change | Alone |
| --- | --- |
| Finding a checkpoint read every life's private blocks, several times. Each piece now has a 64-bit filter of its things. | Histories went from 12% to 9%. That snapshot's manifest had no filters, so each block was still read once. |
| One tie made a pair sort all its sightings. Now only the ties are sorted. | 7.5% to 2.5% |
| A view sorts its low and high bounds apart, and merges them. | 3.2% to 1.5% |
| A start makes about ten Orders, and each kept its caches. A replaced one now sheds them. | They were about 130 MB of a live heap of 480; not measured after. |
| Documents are verified on every core, and a read walks fewer lists of logs. | Not measured. |

What is left is relating pairs of eras (27%), since each new crossing makes a new Order; the collector (13%); and the enrolment audit's scan of every private block (8%). Views of the frontier take 90 MB.

## A third round

A profile of the daily restarts themselves had a fifth of all time in reading tiny blocks. Each life leaves some in every partition, and nothing can join two lives' logs.
These figures are core-seconds of one merge after 90 days with `--again`, from single profiles on four busy cores. **All four aims are still missed.**

| Change | Before | After |
| --- | --- | --- |
| Readers of private records pass over pieces of other kinds, which are nearly all checkpoints. The enrolment audit's scan alone: | 1.64 | Out of the profile |
| A partition remembers the rows of its list of checkpoint chains. Finding a checkpoint: | 1.97 | 0.79 |
| A verdict works out floors only for eras that have a live entry, and takes those within one network from an array. Deciding: | 3.11 | 1.75 |
| `Minus` sees that two entries are copies without reading their ranges | 0.77 | 0.61 |
| [A relation and its knots in one object](experiments/relations-in-one-object.patch), since its time is cache misses. Not kept. | 0.93 | 0.93 |
| A picture whose records lie in 24 logs is saved, however small. Replaying it was 13% of the restarts. | | Not timed alone |

Idle memory had been put down to what an old store holds. But its live heap was 140 MiB of 950, and the rest was room that the collector kept for a rush.
A store that makes little garbage for 15 seconds now gives that back. After half a minute the six stores held 279 to 403 MiB, against 810 to 965.

In turns with `f2f813be`, on an overloaded machine, a restart took 0.90, 0.85 and 1.03 s, against 3.04, 2.05 and 4.30. The merge took 19.8, 7.7 and 25.6 core-seconds, against 30.4, 22.3 and 23.8, which is too noisy to show anything.

What is left grows with the lives:

- Each crossing has every fact of several eras judged again.
- A write makes the next read copy its partition's list of logs.
- Each life begins new chains of checkpoints, whose first steps name every log. So the disk grows with the square of the restarts: a store had 109 MiB after 90 days. A chain that began from another's step would end that.

## Summaries that are amended

After each write, replicas and watches copied a partition's list of logs only to sum it up, which was 4% of a merge's profile after 120 days.
A summary's buckets are sums, so a log that grows now changes one of them. Replicas that differ walk only the lives that are newer than the buckets on which they agree.

These are 120 days with `--again`, in turns, on four cores of a busy EPYC, with this change alone. Every check passed.

| | Merge, s | Core-seconds | Median read in it, ms | Restart, s | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 4.05, 3.32, 5.36 | 13.5, 11.0, 18.0 | 58, 44, 73 | 0.71, 0.89, 0.83 | 828 to 918 |
| After | 2.32, 3.04, 3.82 | 7.6, 10.2, 12.5 | 24, 36, 54 | 0.86, 1.07, 0.63 | 820 to 909 |

Each merge was quicker than the one before it, but the ranges overlap, and the profile explains only a small part of the difference. So most of it may be noise. 365 days were not run again, and **all four aims must be taken as still missed.**

## Chains that begin from earlier ones

A pack of the first days had 0.39 MB, and one of the ninetieth about 2. The rest was first steps, which named every log again.

| Option | Result |
| --- | --- |
| Go on with the last life's chain | On paper. A step that was in flight at the crash may come back, beside another of its number. |
| Say "all that ended lives hold", with a digest | On paper. After a cut, a partner's ended lives still grow, and the checkpoint could then not be read. |
| Begin from the last chain | On paper. It is the least disk, but finding a checkpoint reads a block of every life. |
| Begin from the last chain that names everything, and write such a one now and then | On paper. A restart then costs the square root of the lives. |
| **Begin from earlier chains' first steps, as many as the digits of a count add up to** | Chosen, in base 8. A log is named at most once for each digit, and the first thousand chains have at most 21 bases. |

A step's format did not change. The index names one base, and the rest are found through it, since a piece's rows of the index are remembered only up to 256 bytes.
The bases come from the read that the first checkpoint of a life already made. If they hold anything that the partition no longer does, or one is missing, the chain names everything as before. So does one that follows a full chain.

**Cost.** A block that every replica has lost can now take later lives' checkpoints with it, until a chain names everything again. Reads of those times are refused. To limit that, a chain that another had long followed is no longer read.

These are single runs of the command at the top, on two cores of a machine with a load average of 80 to 150. Every check passed. Only the disk differs by more than the noise.

| | Disk, MiB | Merge, core-seconds | Median read in it, ms | Restart, s | Memory, MiB |
| --- | --- | --- | --- | --- | --- |
| 90 days, before | 111 | 42 | 154 | 1.7 | 1,032 |
| 90 days | 55 | 41 | 113 | 2.8 | 1,020 |
| One day | 6 | 4.3 | 32 | 0.24 | 297 |

The merges at 90 days had imported within 3 s, and took 25 s to settle, so most of their processor time is that of 25 s of traffic. The earlier rounds had four or five cores.

**The aim of 30 MiB is missed, and so are the other four.** 365 days were not run. The disk now grows in a straight line: 40 MiB of packs, 5.4 of manifest and 5.8 of pictures. That is about 820 tiny blocks a day, each with its own header, seal and entries.
No fold of the frontier would shrink those, since partners know each block by its own log and seal. A life would have to go on with its last one's logs, which is what keeps a restored disk from forking them.

Ended lives were not folded. In a profile of the merge, walking frontiers and counting their stock were 8%, finding checkpoints 14%, and judging 21%. So a fold alone could not halve it, and 25 packages name a frontier.
Half of finding checkpoints is the first read of the index after a start, which reads a block of each life. Reading it from the newest life back, and only as far as needed, is the cheapest next step.
