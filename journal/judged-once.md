# An import is judged once

This was [taken out again](bugs/replicas-showed-a-faulty-importers-verdicts.md). A replica now [borrows what two others agree on](two-work-and-one-borrows.md).

## The problem

Each of three replicas filed and judged every imported record. Runs alone do not save that: [they cost more to judge](picture-on-disk.md#what-it-costs) than arrays did.

## Ranges, and how they broke

The plan was to send the importer's verdicts with its blocks, labelled with the log ranges that they cover. A replica that holds those ranges would adopt them, and
judge the facts touched since. It failed on paper, in five ways.

| Case | What goes wrong |
| --- | --- |
| The importer has a live write that the replica lacks | Under traffic that is nearly always so in a busy partition. The replica does not hold the ranges, and cannot tell which facts they touch, so it adopts nothing. |
| The importer judges while writes go on | No one set of ranges describes its verdicts, unless writes wait. |
| Home-only claims | The ranges must include a lane that the import has nothing to do with. |
| Three networks, or two passes of one | Each put's verdicts lack the other's records, and arrive in either order. |
| Verdicts in the put | The put, and so the import point, waits for judging. A crossing made meanwhile voids the lot. |

## Labels

Each fact's row carries the sum of the hashes of all its records, spent ones included. Sums add up across runs, so the label does not depend on how a replica's
records are divided. A replica asks for verdicts when it needs them, and takes each row whose label is its own. Every case above is then a few facts with another label, which it judges itself.
With another policy it takes none. It costs 8 bytes for each fact in each run.

A block that overlaps what is held counts some records twice. That only makes labels differ. The audit rebuilds such layers, which gives all replicas the same labels again.

`TestAdoptingVerdictsGivesWhatJudgingWould` withholds random blocks from either side, with three networks, home-only claims and changes of policy. It found no wrong answer.

## What broke

**A deadlock, which no test of one picture could show.** A replica asked for verdicts while it held one of its store's few cores, and the importer needed a core to answer. With one bulk core
each, two stores waited for each other until the call timed out, partition after partition. A merge of 240,000 observations had not ended after 100 s. The stacks showed 228 goroutines
waiting for a core behind one that was asking. A read now asks once, before it takes anything.

**Copying the adopted rows** took two thirds of the time of adopting, half of that in tellers. The sheet is now kept as it came, under a small one of this replica's own rows.
Its rows are numbered for the change feed by their offsets. A row that is no news here is still copied, or an import could wake a follower that writes back what it reads.

**Sampling every offer** loads the tellers of every layer for a few facts. One offer in eight is sampled, at one fact in eight.

**An offer that is overtaken.** A replica asked for the urgent lane's verdicts, got the bulk lane's run while it waited for a core, and judged that itself: a tenth of all that was judged. It now asks again.

## Presuming the labels

To compare labels, a replica went through the keys of every layer, beside its own sheets and the offer. That was 4,400 instructions a fact, on two replicas, and read all their runs.

| Option | |
| --- | --- |
| Take the importer's whole docket, if both hold the same records | Under traffic they never do. It also loses which rows are news to this replica's feed. |
| Compare one sum of labels first | It fails under traffic in the same way. |
| **Presume, and check the sum afterwards** | Chosen. |

The replica takes each offered row's label for its own, except at keys that its own writes have changed. Every run's head has the sum of its labels, and the docket that of its rows'.
If the two sums agree after the pass, no presumption was wrong. If not, the pass is thrown away and made as before. One that is sampled, or that meets a summary, presumes nothing.

It takes 1,700 instructions a fact. In a field merge under 300 writes a second, 3 of 898 passes had to be made again.

Labels say nothing of the policy. A replica whose own has changed since its last pass still goes through the rows that span eras, and the old layers that name a revoked source, as the offer may lack those facts.

## What it gains

On `BenchmarkMerge`, in ns for each record held, on a shared and busy machine:

| | Judge | Adopt |
| --- | --- | --- |
| Rows copied | 227 | 56 |
| Sheets kept | 219 | 20 |

In a drill at a tenth of the storm, each store judged about 130,000 facts in the merge, and adopted 242,000.

The contest was run from one snapshot at a tenth of the storm, alternately, with six stores on one machine of 8 cores. The other side is the same program with nobody to ask. Both were sent the importer's run.
The machine's speed varied by a third between runs, so the profiles of the last two pairs say more than the totals do.

| Core-seconds in the merge | Each replica judges | Adopted |
| --- | --- | --- |
| All of the stores' | 62, 46, 44, 67, 53 | 56, 49, 59, 39, 49 |
| Of that, bringing verdicts up to date | 23.3, 20.7 | 8.9, 13.3 |

So adopting takes about half off judging, where two thirds is the limit, and a fifth off the merge. 0.1.0 took 44 core-seconds in one run on that machine, so the aim of half is missed:
what adopting saves, the dearer rule and the runs' decoding spend. An offer is thrown away if the two policies differ, and the verdicts
that a new treaty calls for are still judged by every replica.

The contest was run again at `265f52c`, after [judging became cheaper](cost-of-judging.md), with each store on a machine of its own (4 cores). It was 0.3 of the storm, quiet, on `open`,
in turns from one snapshot, and every run passed its check.

| | Each replica judges | Adopted |
| --- | --- | --- |
| Merge, seconds | 6.7, 6.3, 6.7 | 5.7, 4.8, 5.4 |
| Stores' core-seconds | 85, 87, 86 | 67, 62, 69 |

Adopting takes a fifth off each, even with the verdicts crossing a real network. A first try at full scale was thrown away: its snapshot had sheets of an older version, so both sides spent a third of their time rebuilding.

The audit gives the saving back within the hour, and more: each replica unpacks and judges what it adopted, and compares. The gain is in the merge's time, and not in the total.
