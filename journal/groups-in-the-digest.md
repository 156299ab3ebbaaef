# Joint verdicts in the picture's digest

## The problem

The rows of linked ids and twins lay in a second set of runs, over those that each id had when judged alone. The digest summed the ones beneath, which no reader sees.
So two networks could show one digest and different verdicts, and the replicas' comparison missed a wrong joint row. A second comparison, thing by thing, covered only stores that somebody listed, and raised no alarm.

## Options

| Option | Why not, or why |
| --- | --- |
| Add the upper rows' digest, less that of the rows beneath | The two sets change at different moments, so the difference is wrong between them. The counts of the status already had that fault. |
| **One set of runs. A thing with a link or a twin is *grouped*, and only its group writes its rows.** | A row's count of changes, last hazard and trail carry on through its first link with no special case. Totals, the feed's state and the print cover whatever is shown. |

A refresh pass passes over a grouped thing, and notes that it is due. It gives a thing a memo at its first statement, so that no later pass judges it alone.
A statement is no longer judged as if it were a fact. The holdings digest covers it.

## What followed from that

- **Holding.** A list used to hold the lower set, ask after the twins of its rows, and lay the newest upper set over it. With one set, what it holds after its groups are judged may have newer rows that were judged alone. So it asks again, and holds a partition anew only if that has got twins. Holding them all anew could go on for as long as twins keep coming.
- **The status was no longer always exact,** and said `settling` when it was not. That broke a promise of 0.4.0; see [below](#two-digests).
- **The print has two parts.** One basis for everything would differ under any traffic, since two replicas judge their groups at different moments. It would also hide a wrong claim, whose label is in the basis. So the labels of all claims join the verdicts of the first part, and groups have a basis of their own. Joint verdicts are compared only when two replicas last judged them on the same claims, which is seldom so in a partition that has many writes a second.
- **Groups are judged in the background,** or there would be nothing to compare.

## A wrong guess

Recalled hazards were written to the partition, and the read that had asked for them went on with the rows that it held. `TestAlertsFollowLinksThroughCutsAndDeaths` missed three ended hazards. That read now holds its rows again.

## Two digests

Release 0.4.0 promised that equal holdings and policy give an equal picture digest in every status. A joint verdict rests on several partitions, which are counted at different instants, so one sum of all rows cannot keep that.
Two checks had been loosened to skip a status that said `settling`. A test that races each report with five statuses then gave three of its holdings two pictures each.

| Option | Why not, or why |
| --- | --- |
| Judge every linked id alone too, as 0.4.0 did | That is a second judgement of each pair, at 13 µs, where the whole allowance for links is 11. |
| Judge again the groups that changed during the count, as of each partition's snapshot | It needs snapshots that are held across calls, or a thousand reads of the logs for each status at 5,000 writes a second. |
| Count again until nothing has moved | Under traffic that never ends. |
| **`picture_digest` takes nothing from a grouped thing's rows, and `joint_digest` sums all rows when nothing has moved** | |

Whether a link has been stated under an id follows from its own partition's holdings, so such ids are left out. A partition that has any adds its holdings digest, or a report on a linked id would not change the picture digest.
Whether an id has a twin does not follow from them: the twin may be home-only, or on its way. So twins must count as they would alone, and their rows will not do, since a twin's statement can join it to the other.
The rollup lists the grouped things that have no statement. A status judges those alone from its own snapshot, and remembers each one's digest until it has another claim. With no twins that costs nothing.

A status at rest had sometimes said `settling`. Its two readings of the versions included whether a partition has groups, which the status's own first judgement of a twin changes. They now compare only claims and twins. That cause was found by reading, and the audit's one failure was not reproduced.
