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
- **The status is no longer always exact.** A joint verdict rests on several partitions, and they are counted at different instants. Stopping writes for that would cost more than it is worth. A status with groups asks for the versions again at its end, and says `settling` if any has changed.
- **The print has two parts.** One basis for everything would differ under any traffic, since two replicas judge their groups at different moments. It would also hide a wrong claim, whose label is in the basis. So the labels of all claims join the verdicts of the first part, and groups have a basis of their own. Joint verdicts are compared only when two replicas last judged them on the same claims, which is seldom so in a partition that has many writes a second.
- **Groups are judged in the background,** or there would be nothing to compare.

## A wrong guess

Recalled hazards were written to the partition, and the read that had asked for them went on with the rows that it held. `TestAlertsFollowLinksThroughCutsAndDeaths` missed three ended hazards. That read now holds its rows again.
