# Cold claims stay in their layers

## The problem

A tenth of all reports come from passers-by, whom nobody supersedes, so each storm leaves a fact more claims, and [a merge judged them all](later-storms.md).
Frozen claims were set apart only in memory, only for facts of over 500 claims that were in use, and only until the policy changed. Every link-up brings a crossing, so that was thrown away just as a merge began.

## The roofline

A count of four full partitions of the first storm, by size of fact:

| Claims of a fact | Facts | Claims | Frozen | Share of the rule's time |
| --- | --- | --- | --- | --- |
| Under 32 | 61,500 | 605,000 | 46% | 88% |
| 32 or more | 990 | 88,000 | 81% | 12% |

A cold claim costs about 850 instructions to decode, place and hash, and a whole fact 29,000. Only home's half can be prepared during the cut. So even a free index could save 8% of the first merge's judging.
**We had expected to halve it, and that was wrong.** An index pays only in later storms, and for busy facts.

Nor can a merge leave all cold claims unread. A new report supersedes its source's cold one, which then leaves the count and the digest. So they must be found by source.

## Options

| Option | Why it won or lost |
| --- | --- |
| Split each layer's entries into live and cold | Not built. A claim in one layer supersedes a cold one in another, which never changes. Layers would also depend on the policy. |
| Save the busy fact's memory, with its own copy of the claims | Not built. It doubles the disk, and must know which claims of a merged layer are new. |
| **A map beside each layer: each claim's role, a table of ties, and the sums** | Chosen. About 6 bytes a claim. A layer with no map is read as new claims, so a map can always be dropped. Busy facts keep the same maps in memory, which replaced their own structure of 72 bytes a claim. |

A map outlasts a crossing, except for witnesses that span eras, and a revocation, except for that source and its network's retellings. What the frozen claims need of the live ones is checked after each judgement. If it fails, the fact is judged whole.

## What it gains

Claims decoded and judged in the last merge, in one partition of a twentieth of the storm:

| Storm | Reference: held | Judged | `field`: held | Judged |
| --- | --- | --- | --- | --- |
| 1 | 9,500 | 9,300 | 15,800 | about 15,000 |
| 16 | 55,000 | 17,700 | 196,000 | 140,000 |
| 64 | 173,000 | 34,100 | 743,000 | 569,000 |

In the sixteenth merge of `entente drill --scale 0.002 --sources 200 --step 12h --writes 100 --storms 16`, on 5 busy cores, judging was 17% of the stores' time. That merge still took 2.4 times the first, in one run. Counting the logs was 40% of it.

With that count mended, `entente drill --scale 0.01 --storms 16 --step 12h --seed 4418` ran once on 32 idle EPYC cores, and passed its check. The first merge took 1.00 s, the third 0.74 and the sixteenth 1.40.
The five before it took 1.47 to 1.53, so the aim of 1.5 times the first is only just met. A store's memory peaked at 1,465 MiB; the first storm's peak was not taken.

**The price** is paid in tidying. Making maps cost 1.6 times as much as judging, over sixteen storms of `BenchmarkLaterStorms`, because a merged layer loses its maps. So the merge is shorter, and the total is not smaller.

## Then the rule

Instructions for each fact of `BenchmarkSettle`, by Valgrind's cachegrind, each step on top of the last. The picture's digest was the same after each.

| | Reference | `field` |
| --- | --- | --- |
| Before | 30,000 | 58,700 |
| Maps; steps 4.1 to 4.6 once for all loans; strands and originals found with no Go maps or SHA-256; no folding of a sheet's names | 28,300 | 45,900 |
| Plain inputs tallied in one loop | 27,800 | 45,600 |
| Readings of texts remembered; long numbers read with no loop | 27,700 | 43,800 |

Valgrind hides the processor's SHA instructions, which flatters `field` by about 1,000. Dropping a superseded record before its claim is made, with cheaper names, took building a run from 698 instructions a record to 604, and in `field` from 1,392 to 1,267.
No function is over 6% of judging, so **the aim of half was missed**.

Unpacking a group in two loops, to spare registers, took 1,659 instructions against 1,601, and was taken out.

## What the property tests found

| Seed | Fault |
| --- | --- |
| 17 | The oldest repeat, which leads some facts, was chosen among echoes that were frozen. |
| 599 | An echo stayed frozen after a merge of layers had pruned its original. An echo is now frozen only if whatever supersedes its original leaves a higher number. |
| By reading that code | [A twin of the original](bugs/twin-leaves-an-echo-frozen.md) revived no echo. |

Seeds 0 to 1,499 and 2,000 to 3,499 then passed.

## What is still live

- **Each bulletin's first telling:** half of the reference's 64th merge. The gravest word that an issuer ever said decides which later ones lift it, and a retelling of a disputed name can queue the fact for good. No tie expresses either.
- **Each old boot of a witness that still speaks:** four fifths of `field`'s. An unsure report brings back all of its witness's surer ones of that value, so they would thaw in most merges.
