# What a rush costs to store

## The problem

Saving and packing the full storm took 6,091 core-seconds against 0.1.0's 2,815. A profile of the stores, of 6,500:

| | Core-seconds |
| --- | --- |
| Flushing tails | 1,575 |
| Collecting garbage, with its barriers | over 1,400 |
| Building the picture's runs from the logs | 970 |
| Joining blocks | 710 |
| Judging | 660 |
| Merging runs | 180 |

A flush divides 650,000 records among several hundred logs, so each block has under a thousand. It was packed into columns, with a head that names nearly every record's source, a hundred entropy tables and a few calls to zstd:
over 4 µs a record on each of three replicas, for bytes that the next join threw away. The picture then put each of those records into a hash table, and sorted that.

## What changed

| Change | Why |
| --- | --- |
| In a rush, a small block is a *draft*: plain rows, sealed as before | Every release can read such a body. It takes about three times the room until it is joined. A draft is packed before it crosses a link, and at leisure even if it is alone. |
| The picture merges small blocks in order | They are sorted already. |
| A join compares the first 16 bytes of names, kept side by side | Most comparisons had missed the cache twice. |

| A fifth of the storm on 8 cores, one run each, in core-seconds | Before | After |
| --- | --- | --- |
| Flushing | 187 | 90 |
| Building runs | 96 | 64 |
| The stores in all | 736 | 551 |
| The drill's figure for packing, which is 710 for release 0.1.0 | 1,500 | 995 |

A rush on the same facts is also judged less often now: after four records for each claim that was judged again, where it was one. We could not see that in the drill's figure.
Two later pairs gave 1,268 against 0.1.0's 905, and 991 against 734, so packing still costs 1.4 times as much.

## Not done

- **Drafts with no seal** would save another twentieth. Receipts and the check for forks rely on every block having one.
- **Handing each flush to the picture** would spare reading it back, but make hundreds of thousands of tiny runs, each with its table of tellers.
- **Each replica still packs, counts and judges the same records.** Sharing that, as an import does, is the only step left that could halve the rest.
