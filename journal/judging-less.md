# Looking for judging that need not be done

## The problem

Judging is a third of a quiet merge, and [tuning it](cold-claims.md#then-the-rule) had gained little. The aim was to halve it by doing less for each fact. **That was missed.**
Judging became 5% cheaper, and reads of busy facts up to four times. The merge did not measurably change.

## Where the work is

At a tenth of the storm, under 800 writes and 160 reads a second, the picture took 30 of 81 core-seconds: 21.5 to judge, 4.7 to build runs, 2.6 to read single facts and 1.1 to note writes.

We suspected that traffic had facts judged again and again. A count showed 2.41 million judgements for the backlog, which is once for each fact on each of six replicas, and 94,000 for single writes.

A fact of the full storm has 11 claims. About half are live, and about three are weighed. Cachegrind gives these instructions for one, grouped roughly. The floor is an estimate, for one fused pass over plain reports.

| | Instructions | Floor |
| --- | --- | --- |
| Decoding claims | 3,900 | 1,000 |
| Placing each, and finding the live ones | 3,700 | 900 |
| Hashing inputs | 2,300 | 700 |
| Witnesses that spoke twice, and bulletins | 2,500 | 2,500 |
| Steps 5 to 11 | 9,000 | 2,000 |
| Keys and rows | 6,600 | 2,000 |
| All | 28,000, in 3.9 µs | 9,100 |

That floor needs a second statement of the rule, for plain facts only. It was not built, since the two could come to differ on a bridge.

## What lost

Times are of old and new pinned to one core together, which repeats within 2%. The digest was the same in each.

| Idea | Result |
| --- | --- |
| Claims in whole bytes, decoded in one loop, any one by itself ([patch](experiments/claims-in-whole-bytes.patch), on `5774311d`) | 1,750 instructions fewer, but only 4% of judging and 4% of building. Runs grew from 6.1 to 7.5 bytes a record. Only its flat table of tellers was kept. |
| Each stage for 4 to 64 facts at a time ([patch](experiments/judging-in-stages.patch)) | A fact misses a simulated instruction cache of 32 KiB 1,050 times, so we took that for the bottleneck. The rule alone went from 1,864 ns to 1,753, at best, with 16 facts in three stages. It would take 16 judges a core. |
| Leaving out cold claims before they are made | Reckoned only. Each must still be unpacked, tested for its witness and hashed for the digest. That leaves about 150 of its 890 instructions to save. |
| Remembering verdicts by the shape of their ballots | Reckoned only. The shape is known only after step 6, when about 3,000 instructions are left, and numbers seldom repeat. |
| Freezing ended bulletins | Not built. On a busy fact up to half of the live tellings are flagged, and a late telling of a graver value can flag an old one. We found no need that is cheap to check and plainly sound. |
| The importer judges first | Not built. A list is answered by the store that is asked, and the picture time waits for every store's status. Both would have to be sent on to the importer. |

## What was kept

| Change | Gain |
| --- | --- |
| One table for a run's tellers; names found by where they lie; an era's zero kept; three bits of each teller's boot beside its class | Together, 4.5% of judging, and 5.8% in `field` |
| **Precedents.** Steps 4.1 to 4.6 read only a fact's tellings, so a busy fact keeps their outcome beside the tellings that gave it | Those steps were 41% of the reads in `BenchmarkBusiest`. See below. |
| A page of inputs stays sorted, and frozen inputs beyond it are not hashed | Timed only with the precedents. Facts that have none gained 5%, and 27% in `field` |
| A partner's reports are not sought among home's frozen claims | Gathering live claims took 2.8 core-seconds against 4.9, in the quietest runs below |
| Listed values are frozen where an attribute takes any value | Nothing of such a fact had been frozen. One of 17,000 inputs is read in 1.7 ms; it took 6.9 on a busier machine, before all these changes |
| A feed's old editions are passed over with no JSON decoder, and their names read once | 200 snapshots of 2,000 facts load in 292 s, before the last step; they had not ended in 400. An import still reads every edition, up to five times |

| Reading a fact with so many inputs, µs | 226 | 1,700 | 8,000 | about 11,000 |
| --- | --- | --- | --- | --- |
| Before | 238 | 503 | 1,349 | 2,551 |
| With precedents and sorted pages | 226 | 422 | 798 | 1,235 |

Those reads had no writes between them. A new telling makes the next read set a new precedent.

A precedent is compared with the tellings one by one, and not by a hash, so no partner can make a wrong one fit. Nothing has to tell it that it is out of date.

## The merge

`entente drill --scale 0.3 --again --link fibre --writes 5000 --reads 1000` ran in turn without these changes and with them, on 32 EPYC cores. Every check passed. The host was busy, and its waits explain the differences.

| | Merge, s | Core-seconds | Seconds that the cores waited for the host |
| --- | --- | --- | --- |
| Without | 10.2, 18.2, 9.1 | 218, 350, 203 | 62, 192, 22 |
| With | 11.9, 9.2, 14.1 | 260, 202, 294 | 60, 27, 118 |

In the quietest run of each, judging took 66.1 and 65.0 core-seconds, and a read of one fact 600 and 550 µs.

A tenth of the storm, quiet, on `open` and five Xeon cores, merged in 6.2 and 6.0 s. ClickHouse took 4.6, 3.5 and 3.6 s just before, on the same cores. So we take 1.7 times as long, and that target is missed too.

`entente drill --scale 0.002 --storms 243 --step 12h --memory 1GiB` ran on those cores, and was stopped after 69 storms, before its check. The first merged in 0.83 s, the sixteenth in 1.39, and the last ten in 2.1 to 2.6.
The aims were 1.5 times the first for the sixteenth, and twice for the 243rd, so both are missed.

## A later profile, under traffic

`entente drill --scale 0.06 --step 30m --link open --writes 700 --reads 140 --sample 50 --profile` ran once on four busy cores, and passed its check. The stores' profiles hold 44.3 core-seconds.

| | Core-seconds | Of which might be spared |
| --- | --- | --- |
| Judging the import | 7.5 | 0.4 to spell the sheets' tellers, 0.3 to join small sheets, and 0.3 to map busy facts |
| Reads of one fact | 1.3 | 0.1 to set precedents |
| A status's first round, which judges single writes | 1.2 | None |
| Its second round | 1.5 | 0.4 to judge what came since the first. Counting the logs is 0.9 of the rest. |

Each of those savings is under 1% of the merge, and the first two should shrink as partitions grow, so none was built. Judging the import was 17% here and is about 30% of the full storm, so this run understates it.
