# A memory budget that holds

## The problem

With `--memory`, queues and caches shrank in proportion, the collector was given a limit, and writes were refused past 70% of it. That did not hold. A store with 340 MiB on a
32-core machine, sent reports of 200 bytes as fast as it would take them, went past 400 MiB and was killed. In the full merge, a store with 1 GiB peaked at 1,181 MiB, and refused writes for over 4 s.

Heap profiles taken at each new peak showed no queue at fault. The peak was bulk work. Six joins, a status's eight workers, the counter and the picture's merges each sized themselves by the
number of cores, and each held a block's worth of records. Refusing writes stops none of them. Scratch decoders that were kept for reuse held another 40 to 80 MB.

## Options

| Option | Result |
| --- | --- |
| Fewer cores for each kind of work, by the budget | Not built. There are five kinds, so one core each is still too much at 340 MiB, and at 1 GiB it would slow a merge that has room. |
| Refuse at a lower mark | Not built. The work that takes the memory is not a call, and cannot be refused. |
| Admit a job by the heap at the last collection alone | Not built. A job is small when it starts, so all would be let in before the first had grown. |
| **Each job reserves its largest size, against the measured heap** | Chosen. A job that has grown is counted twice, which is the safe side. One job can always run, and so can another if none has begun or ended for 2 s, since a job may be waiting for a peer's. |

## What each step gave

| | Peak, of 340 MiB | Statuses answered within 2 s, in the 30 s after the writes |
| --- | --- | --- |
| Before | 370, or killed at 400 | 8, 23 |
| Reservations, and scratch buffers let go from 55% | 320 | 2, 15 |
| A scan's workers wait their turn; counting and judging go before joins and merges | under 400; not measured more closely | 25 |

The first version made a status's extra workers give up when there was no room. Joins, which nobody waits for, then held all of it, and the status was left one worker. The last row is three changes
together, with a pass that no longer holds a busy thing whole. The machine was shared, and its load moved the second column a good deal.

With reservations alone, the stores of the full merge under traffic stayed under 970 MiB of their 1 GiB.

Ten times the usual `field` storm (`--workload field --scale 0.005 --memory 256MiB`, 600,000 observations) merged in 8.7 s on a busy machine. Its largest store peaked at 220 MiB, and the check passed.

## Where it does not hold

With 256 MiB, 4,500 values of 60 KB on things of one partition peaked at 406 MiB, and 112,000 witnesses of one fact at 348. The stores went on.

The full `field` storm with 1 GiB (`8615a0d`) peaked at 1,171 MiB, at some time between the first upload and the end of the merge. No heap profile was taken. Its sources' boots, and the directory
of oddly spelt names, both grow with the data and are outside the budget. That budget also halves the table of recent writes: 22% of what crossed was then copies, against 9%.

## What grew with the real storm

[The full real storm](the-real-storm-on-many-machines.md) had a live heap of 1.3 to 1.6 GB under a budget of 2 GiB, which refuses work from 1.4. These figures are for one store, from eight full partitions times 32, or from maps of that size. None has been confirmed at full size.

| | Before | After | How |
| --- | --- | --- | --- |
| Runs' heads, if all were kept | 161 MB | 36 MB | A head keeps the first key of each 64 pages, and the place and checksum of that section of its index. Sections are cached as pages are. The files are the same. |
| The table of two million odd spellings, without their text | 72 MiB | 37 MiB | It is keyed by half of the hash. Names with one hash were already kept apart. |
| The hashes of names that need no pointer | 72 MiB | At most 18 MiB | It follows the budget. |
| Reads of busy groups | No bound | One for each question | They are [shared](busy-linked-facts.md#sharing-and-turns). |

The heads had shared 96 MiB with the pages, so they could not all stay, and each miss read a whole index again. They now have a cache of their own, and the pages have 48 MiB.
Each cache has sixteen locks, and grows fourfold as the budget goes from 2 to 8 GiB. Their gain in time was not measured, since no drill that fits one machine's share fills them.

Having the caches shrink as the heap nears the mark was not built. It would free about 100 to 200 MB, at the moment when they are needed most, and nothing small could show whether that helps.

### Why a store had 5,500 runs open

That is 21 a partition, and a drill of eight full partitions had 18 to 25. A partition has two origins' layers, verdict runs, two kinds of guests and cold maps, and in a rush it merges each of the first five only once it has six. So merging keeps up, and the number does not grow with the storm.

Merging took 9% of that drill's merge, mostly to rewrite large runs that the next round outdates. [Leaving those alone in a rush](experiments/small-joins-in-a-rush.patch) lost. In one run each, tending fell from 14.2 to 9.7 core-seconds, seeking rose from 10.6 to 16.1, and the stores' total from 168 to 181.
