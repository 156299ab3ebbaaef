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

Neither was changed, so `names-are-never-freed` and `limits-last-a-lifetime` stand.

A teller's numbers are kept, with no pointer, in runs' tables, frozen claims and several caches. If one were freed and interned again under another number, two claims of one session would stop superseding each other, in silence.
The safe way seems to be to keep each teller's 32 bytes for good, and to drop and reload only its names. That needs every use of a name to go through a call.
