# First lists, and reads in a merge

## The problem

In the full tidy storm, [3 s of 22](where-the-time-goes.md) passed between the last verdicts and the first pages of facts and of the queue.
Each list went through every verdict row: a page of facts for its total, and the queue for its order and its counts.
A profile of a sixteenth of the storm, in partitions of full size, gave those scans 2.65 core-seconds, which is 42 at full size. There are 24 of them and not 12, since the picture's stopwatch and the merge's each ask.
The rest of those seconds is judging. Each list first asked every partition for its version, which judged what the traffic had changed, and then judged again what had come meanwhile.

## The roofline

A page of facts needs one page of each run of each partition: about 1,000 pages of 4 KiB, or a few milliseconds. The queue counts its entries by kind, reason, area and assignment, so it needs each of the 309,000 that are queued, and none of the other 3.7 million.

## Options

| Option | Why not, or why |
| --- | --- |
| **A census in the rollup,** by kind, attribute, status, hazard and whether an earlier id has the row | It gives the total under those filters, and says which partitions have nothing and where a kind begins. |
| Counts in each run's head | A later run hides an earlier one's rows, and finding which reads both. |
| The queue's counts from the census too, with each page's highest rank as skip data | It would serve the drill, which has no areas and no assignments. A real shift has both, an assignment names its fact by a hash, and areas need each place. |
| An index of keys only | One fact in thirteen is queued, so every page has one. |
| One index for each partition, written anew at each change | That is 3 ms for each judgement if everything is queued. |
| An index that the first list builds | The first list is the one that is timed. |
| **An index beside each verdict run,** made from the finished run | Every filter but a search works on it unchanged. No writer of rows knows of it, so none can forget it. |

Only the chosen ones were built.

## What each gained

`BenchmarkReads` has 6 million facts, of which 1.1 million are queued. These are three runs in turn on one core of a busy machine, with each shortcut off and on.

| ms | Off | On |
| --- | --- | --- |
| A first page of facts | 1,089, 1,071, 1,204 | 7, 6, 6 |
| Of one kind and attribute | 740, 767, 834 | 9, 8, 10 |
| Of 10,000 facts | 1,306, 1,361, 1,456 | 320, 271, 317 |
| The contested list | 400, 483, 468 | 333, 313, 314 |
| An officer's queue | 631, 658, 645 | 613, 492, 523 |

The index gains little there, since over half of that benchmark's things have a queued fact, and its runs are in memory and joined. In the drill they are several, on disk, and a thirteenth is queued.
For each thirty-second of the storm, all the scans took 1.33 core-seconds before, and 0.28 and 0.33 after. Keeping the index took 0.36 and 0.45, and the census 0.10 and 0.17.
So over half of the gain is spent again, though earlier, where it is spread over the import. Each figure is one profile on three busy cores, of another seed.

A partition's version no longer judges it. That was not timed alone. **Nothing was timed at full size,** so how much of the 3 s has gone is not known.
What is left there is judging the facts that were written to since each partition's import, at about 60 µs each. Two fifths of that is finding their pages.

Lists of things, tiles, totals, searches, and filters by value, authority or place still go through every row.

## What a read costs in a merge

A thirty-second of the storm took 7,874 reads of one fact, on three busy cores.

| | µs a read |
| --- | --- |
| Finding the claims and judging them | 200 |
| Presenting a hundred inputs, with their ids | 125 |
| The barrier, at both ends | 190 |
| JSON and its socket | 145 |
| The import points of all partitions | 45 |
| Twins and links | 50 |

That is about 750 µs without `net/http`. The full merge has 44,000 reads, so they are about 33 of the traffic's 230 core-seconds, and **the aim of 310 in all cannot be reached through reads.** The barrier's share falls as reads come faster, since they share its calls.

| Tried | Gain | |
| --- | --- | --- |
| A fact's times are spelt from a remembered day | Spelling the inputs: 52 to 36 µs a read, in one profile each | Kept |
| The index does not look up the place of a thing that it has | None that a profile shows | Kept, since it is no more code |
| A rush of audit lines is written together ([patch](experiments/audit-lines-together.patch)) | Not timed | Dropped |

Remembering a busy fact's answer was not tried: the drill writes five times to a fact for each read of it.

## Wrong guesses

- That the audit log cost every read 57 µs, as the profile suggested. Only a caller's first 1,000 reads in ten minutes get a line, and the small drill has hardly more.
- That the lists' seconds were all scans. In the profile, the judging that they set off took over twice as long.
