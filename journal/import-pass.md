# The import's pass has no peak left

## The problem

The aim was the full storm on `fibre` in 1.25 times the wire's time, at half the processor time. This entry is about the path from the exporter to the picture's run. **It did not reach that aim, or come near it.**

## The roofline

Each of three replicas unpacks, hashes and reduces every record [for itself](bugs/replicas-showed-a-faulty-importers-claims.md), so the full storm is 360 million records.

| One replica's pass | ns a record | Core-seconds for the full storm |
| --- | --- | --- |
| Full-sized partitions, alone on one Xeon thread, at best | 240 | 86 |
| The same, in a merge that fills 32 EPYC threads | 490 | 176 |
| Partitions of a tenth of the storm, alone; a session for each 6 records | 375 | |
| Partitions of about a hundredth of `field`, alone, not yet joined; a session for each 2.4 | 980 | |

In 15 s, 32 threads have 480 core-seconds, and the drill and the gateways take about a fifth. So at 490 ns the pass alone is nearly half of what the stores may spend.

Half the storm under full traffic, on a machine of its own, gave this profile of about 330 core-seconds. The rows overlap a little.

    entente drill --scale 0.5 --seed 4471 --step 2h --dir D --link open --writes 5 --reads 1
    entente drill --scale 0.5 --seed 4471 --dir D --again --link fibre --profile

| Work | Core-seconds |
| --- | --- |
| Judging | 98 |
| The pass | 88 |
| ... entropy codes; outline; numbers and clocks; stamps; values; making records | 7; 5; 8; 6; 3; 7 |
| ... hashing; finding copies | 11; 4 |
| ... making claims; pruning and writing the run | 7; 17 |
| Reads of facts | 21 |
| Allocation and the collector | 20 |
| System calls | 18 |

The machine is full from link-up to the end, and verdicts end one second after the import. So the wire waits for processors, and not for the link's start, its tail or the gateways, which take 11 core-seconds.
In the pass, no line has over 2.4%.

## What was changed

Shares are of a tenth of the storm under 300 writes a second, on five cores, and are what the profile showed before the change.

| Change | Alone |
| --- | --- |
| A replica ran the importer's checks, hash tree and all, and never read their outcome | 5 to 12% of its pass |
| A bundle's one signature was verified again for each of its blocks | 1.3% of the merge |
| Each block of new reports was signed, and the bundle's seal then replaced that | Under 0.6% |
| A status looked through every log for joins, and the meter through every piece | 1 to 2% |
| One capital in a name, or an empty one, took folding through the Unicode tables | 1,320 ns to 240, and 320 to 26; about 1% |

The first four, with [the kept views](old-age.md), were timed in turn on the half storm above. Every check passed.

| | Merge, s | Times the wire | Core-seconds |
| --- | --- | --- | --- |
| Before | 13.7, 14.4, 13.5 | 2.2 to 2.3 | 335, 348, 329 |
| After | 13.5, 14.1, 13.0 | 2.1 to 2.3 | 330, 337, 317 |

Each pair gains 1.5 to 4%, which is within the spread.

## A count that grew with every storm

In the sixth small storm, the stores counted 1,982,394 imported records for 717,873 new ones. An exporter sends a block whole if the importer holds only its first few records.
That block replaced the pieces within it, so the tally ended inside a block that cannot be cut, and the origin's whole history in that partition was counted again.
A pass brings its own tally, so only blocks outside one did this. Those are now counted before they replace anything.
At `--scale 0.002`, counting took 1.38 core-seconds of the sixth merge, and now takes 0.21 of the sixteenth. That merge took 1.21 s against the first one's 1.02, in one run that also has other work on judging.

## What lost, or was not built

| Design | Outcome |
| --- | --- |
| Read a block's tellers straight into the bytes by which they are looked up ([the patch](experiments/head-without-strings.patch)) | No gain in three pairs: 427 to 505 ns against 424 to 444. Its one growing buffer also let a hostile block of 23 KB allocate 357 MB. |
| Hash and drop superseded records while they are still the decoder's cells | Not built. It touches 25 core-seconds and might save 8, or 2.5%, for a second copy of the rule's first step. It gains nothing where copies are suspected. |
| Spell XXH3 out over registers | Not built. The hash itself is 3 core-seconds. |
| Fuse the decoder's passes | The format forbids it: a pass's raw bits begin where the last one's end. |

What would halve the pass is not making it three times, or a block format with simpler predictions. The first gives up the replicas' independence. The second costs bytes, and bytes are the merge time on every link slower than `fibre`.

## Wrong guesses

- That a block's head was dear for its strings. Removing them changed nothing, so it is probably the cache misses of finding each teller.
- That large partitions might be fetched last, and make a tail. The queue already puts them first.

## A later round in plain Go

These are instructions a record under cachegrind, for a pass over two blocks of one full partition. The run's bytes were the same after each.

| Change | Before | After |
| --- | --- | --- |
| Casts and run lengths read in loops that call nothing | about 225 | about 150 |
| A record spelt for its hash in one of two buffers, and not of eight | 184 | 141 |
| The counter first looks whether a part has anything to doubt | 35 | 16 |
| **The whole pass** | **2,418** | **2,272** |

Cutting the loops over points, stamps and records into shorter ones ([the patch](experiments/shorter-decoding-loops.patch)) was expected to save 100 more. It saved 25, and was dropped.
