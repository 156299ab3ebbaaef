# Why the second merge cost twice the first

## The problem

With `--storms 4` the fourth merge took 2.1 times as long as the first. We had put that down to the picture, which grows. But the merges of a twentieth of the storm took
2.7, 5.8 and 6.4 s: nearly all of the rise came at once, with the second.

The profile had 13.6 of 47 core-seconds in the *exporter*. After each storm a store had joined the new records to the old ones, at leisure, into one block of which the partner held the first part.
When the link returned, every block had to be unpacked, cut, packed and sealed again while the link waited. Any network that had ever shared some history would have paid that in its first real merge.
The reference storm hid it by starting from nothing.

## Options

| Option | Why it won or lost |
| --- | --- |
| Send the whole block | The fourth merge would carry four storms. |
| Never join into a block that has been sent | Only one replica knows that, and while the link is up every small block has been sent. |
| Ask the partner what it holds | It cannot be asked during the cut, and its last inventory may be old. |
| **When a link is lost, put a fence after each log's last block** | It needs no message. A fence in the wrong place costs what it cost before, and changes no answer. |

Each partner has one fence, which moves at each loss, so a flapping link leaves no more blocks than a steady one. It goes once the link has been up for a minute with no merge.
It is in the manifest, since a store may restart during a cut.

## What it gained

Four storms of a twentieth on 8 cores, one run each. The machine was a quarter slower in the second.

| Merge, seconds | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Before | 2.7 | 5.8 | 6.4 | disturbed |
| With fences | 3.5 | 4.5 | 5.3 | 5.9 |
| The same, core-seconds | 22.5 | 28.9 | 33.3 | 37.6 |

Peak memory rose by 1.14 times, and a restart after the fourth took 0.37 s.

The aim of 1.4 is still **missed**, at 1.7. The importer's work no longer grows. Judging does: a tenth of all reports are from passers-by, whom nobody supersedes, so a fact has more claims after each storm, and a merge weighs them all.

At 3% of the storm, where fixed costs hide much of that, three pairs of runs with one storm and with four gave 1.35, 0.89 and 1.44 for the merge, and 1.29, 1.26 and 1.12 for peak memory. Restarts took 0.3 to 0.5 s in all.

## What still grew after twenty storms

Profiles of each merge of `--scale 0.002 --step 12h`, on four cores, in core-seconds:

| | Storms 6 to 8 | Storms 20 to 22 |
| --- | --- | --- |
| All | 9.97 | 12.71 |
| Judging what had come | 0.95 | 1.54 |
| Reads of things | 0.88 | 1.35 |
| Of those two, ordering bulletins | 0.09 | 0.34 |
| Reading old pieces' surveys, to see whether a new record may be a copy | 0.13 | 0.46 |

**Surveys.** A partner's pieces are joined only 32 at a time, so each storm added one to read. A *crest* now holds each session's highest number in a lane's older pieces, and records that lie above it read none of them.
It is 8 bytes a session, and at most 16 MiB a store. Past 8,192 sessions in a partition's lane, later pieces get none, so devices that often restart gain little. A count after 200 pieces reads under a tenth of the bytes (`TestCountingNewRecordsReadsNoOldSurvey`). The gain in a merge was not timed alone.
The first version waited for four pieces that had outlasted a manifest, and after six storms had done nothing.

**Tidying.** A round that a merge interrupted went on saving the remaining partitions, for 0.9 of 32 core-seconds at `--scale 0.01`. It now stops.

**Bulletins** were left, and are the part that grows without end. A whole series could be frozen while its issuer's gravest word keeps its value and two horizons stay past it.
But a word that lifts the gravest stays flagged until one as grave is provably later, and a flagged word bears on steps 5, 8 and 10. That needs a second statement of half the rule, kept equal to the first.
The simpler way is for the rule to let a bulletin lapse, which needs every member to upgrade.

Placing an input in another era searched 31 times, and was a fifth of a read of a fact with many eras. It now guesses from the clocks' rates, and takes about five tries.

## A year of storms

A storm of the drill takes 7 seconds even on an idle machine, most of it in waiting for the stores to leave a rush and pack. So 243 take about half an hour, and **that run has never been finished**.
`--merges` leaves out the merges in the middle. The stores then hold a year's reports, but not the pieces, crossings and checkpoints that 235 more merges would have left, so it flatters them.

    entente drill --scale 0.002 --storms 243 --merges 4 --step 12h --sample 200 --seed 90243 --dir D --profile

That ran once on 32 idle EPYC cores, with the patch below, and passed its check.

| Storms | Merge, s | Core-seconds | Median read in it, ms | Peak memory, MiB |
| --- | --- | --- | --- | --- |
| 1 to 4 | 0.47, 0.39, 0.69, 0.50 | 6.8, 5.3, 6.6, 5.9 | 3.4 to 5.4 | 530 to 789 |
| 5 to 240, at once | 4.44 | 95 | 7.4 | 1,494 |
| 241 to 243 | 1.44, 1.35, 1.19 | 30, 25, 27 | 7.2 to 11.1 | 1,494 |

The last merge took 2.5 times as long as the first, so **the aim of twice is missed**. Importing did not grow: it ended after 0.36 s in the first and 0.37 s in the last.
Judging was 13.8 of the 24.9 core-seconds in the last one's profile. Of those, 5.4 ordered bulletins, about 2.7 took each witness's latest claims, and about 2.7 read the live claims. The workload has 4,000 things, so every storm touches nearly every fact.
Bulletins that never lapse are still the largest cause, and only a change of the rule ends them.

A link that is lost within five seconds of a merge leaves its tail unfenced, and the next merge spent 0.77 core-seconds cutting blocks. [Packing that tail first](experiments/fence-the-tail-in-a-merge.patch) left 0.76, though on another machine and after more storms, and was not kept.
Our guess is that the drill's next storm begins before a store has noticed the loss.

`--scale 0.01 --storms 16 --step 12h --seed 9016` ran on four busy cores, and was stopped before its last merge and its check. The first three merges took 19, 32 and 31 core-seconds, the eleventh 36 and the fifteenth 62.
Traffic goes on for as long as a merge does, so other load on the machine inflates these. Peak memory rose from 793 to 1,509 MiB, so **the aim of 1.3 times is missed**. The rise from the first merge to the second was not traced.
