# More names than fit: a utility's meters

## The problem

Each boot of each witness is a teller of about 330 bytes, in one table for the whole process. A head-end whose meters are witnesses was refused at 810,000 in 1 GiB, and every partner paid as much.
The target was five million meters that report twice into three stores of 2 GiB, at 50,000 a second, and a partner of 1 GiB that merges them in 120 s while closures cross within 2 s.

**All are now saved and merged, within those budgets. Neither speed has been met.**

## Options

| Option | |
| --- | --- |
| Give a claim its witness as a key into its own run's dictionary | Not built. It changes about 166 files, among them the rule's inner loops, which compare witnesses across runs by number. |
| **Treat the table as a cache, and charge only what is needed at once** | Chosen. [Sweeps](freeing-names.md) could already free names and read them again, so only the accounts refused the meters. |

Nothing works on more than a few partitions at once, and five million meters are 20,000 to a partition. So a network is charged for the names of its fullest partitions, and for any in memory beyond what its logs explain, such as a refused block's.
A flood on one thing is stopped exactly where it was. Each partition's sessions are counted by a sketch of 4 KiB, once a second, and only for a network whose names have taken 3% of the heap.

## What else grew with the meters

With the accounts merely switched off, a store of 256 MiB took 123 s for a million meters, and was then short of memory for minutes.

| Cause | Remedy |
| --- | --- |
| The writer kept each session's highest number in a map, of 34 MB for a million | Past a limit, sessions share slots by a hash. A shared slot only makes a look at the logs more likely. |
| The account of boots kept each key in one sorted list, and moved it all for each block | A sketch. Home keeps only its sources' keys. |
| Sweeps began at 45% of the heap, whatever else was in it | They begin where names and all else come to 55%. |
| The collector followed ten pointers for each teller. `scanObject` was 36 to 54% of the store's time | Tellers lie in plain words, and their slab holds what they point to. It was 24% in a like stretch, and the whole collector 15% at the end. |
| A new teller read its neighbours' names in seven look-ups, and again when the table grew | A table of tags. |
| An unpacked record keeps a teller that is over twice its size, so a full tail alone passed the mark | While names overflow, the tail is charged for them. |
| A sweep or a refusal looked like a pause in writes. Tidying then read every name, which caused more | While names overflow, a pause must last 10 s. |

The last two were made together, and so were the tags and the plain words, so their gains are not known apart. Before the last two, three of four runs at 256 MiB never finished their second round.
Waiting for the names to grow by a quarter between sweeps was worse than a fixed step: one sweep that frees nothing then takes the store past the mark at which it refuses work.

## Figures

From `experiments/meters/meters.py`, with ten meters to a feeder. They are single runs, of one store a side, with both stores and the senders on three cores of an overloaded machine. Counts and digests agreed in each.

| Meters, and rounds | Home; partner | Saved a second | Core-µs to save | Peak MiB | Merge | Slowest closure |
| --- | --- | --- | --- | --- | --- | --- |
| 1 million, once (before most remedies) | 1 GiB; 256 MiB | 58,000 | 23 | 860; 232 | 17 s | 1.6 s |
| 1 million, twice | 256 MiB; 256 MiB | 37,000 | 34 | 257; 239 | 37 s | 0.6 s |
| 5 million, twice | 2 GiB; 1 GiB | 35,500 | 46 | 1,966; 855 | 173 s | 2.0 s |

In the last, 16 of 2,000 batches were told to retry, most for want of memory. The one run with three stores a side, on 32 idle cores, came before the last two remedies, and was still in its second round after 290 s.

The ordinary storm is no slower. `drill --scale 0.08 --workload field --link fibre` on 32 idle cores took the stores 200, 209 and 206 core-seconds to merge, against 237, 224 and 210 before. That too was before the last two remedies, which act only while names overflow.

## What stands in the way

- **One lock.** In that run of three stores, a store used two cores of its five. Making tellers took 5.9 s of every 10 under the table's lock, and a sweep holds it through a collection. A name is made again by each pass: the write, each join of small blocks, and the picture's layers. Joins that copy names without making tellers would remove about half.
- **A summary that gains nothing.** The partner of five million took one on `fibre`, and used only 80 core-seconds in its 173 s, so it mostly waited. Every meter is a witness, and so stays in the summary.
- **Ids that are not in their plainest spelling.** 400,000 new things such as `meter/41877` took 15 core-µs each to save, and 177 MiB at the partner. As `meter/000041877` they took 65 µs and 721 MiB, since each needs a pointer and a place in the index of spellings. A treaty's mark on a kind's ids was not built: to take the mark away again needs a backfill, and until then a twin's hazard would go unseen.

## What is weaker

- A store that does not hold a partition cannot count it. Among more than three stores, a source can crowd one partition through the others, sooner than the ten minutes at a time that it needed before. The holders then refuse work when they are short of memory.
- A summary's names are not on the account. Each piece is bounded by itself, and sweeps free them.
