# A default read never lacks an import that an earlier one showed

## The test that seemed to show it

`TestWhatIsLeftUntouchedOpensNothing` failed by chance with "the partner shows open" or "A,full", and passed with a wait after its helper `crossed`.
The guess was that the history showed an imported closure, and that the next read lacked it. That guess was wrong for this test.

The helper compared the *number* of observations on each side. Both stories write on both sides, so it returned while each held only its own. A trace of 600 stories
on the unchanged product gave 54 failures, all with unequal sets of equal size, such as `[norvale:full]` and `[tessaly:closed]`. None of the 543 with equal sets failed.

## The product could do it all the same

The barrier covered home logs only. With the hand-over of an import to one replica held back, a fact, a list, the feed, the history and the status each showed a closure at one
store and not at the next. `Entente-Seen` helped only a client that sent it, and that knew that it had moved: not two readers, a balancer, or a store that passes reads on.

| Option | Outcome |
| --- | --- |
| Always send `Entente-Seen` | Not built. It is a second round for each read, and does nothing for two readers. |
| Put imports into the barrier's one summary | Not built. A read in a merge would fetch whole backlogs that are on their way, and the reply does not say what the *other* replica lacks. |
| Treat imports as `ensureSaved` treats home's logs | Not built. Its memory is a second or two old, so each read after an import would make a further round, though the replicas agree. |
| Take what a majority has, and no more | Built first. It mends a lagging replica, but not a report that only the answering one holds: five stories of ten still failed. |
| **A second summary in the same comparison, a fetch of what is lacking, and afterwards a hand-over of what the other lacked** | Chosen. Replicas that agree make no further call, and the comparison grows by one summary a partition. |

The first draft let a replica fetch imports from the reader's store without taking its documents. That could put a report ahead of its revocation, so the request now carries their digest.

## The three holes that were left

That design let neither step fail a read, on the ground that a closure is better shown than held back. It also left out backlogs and summaries, for fear of tying each read to the slowest pass of its partition.
So one read could show a closure that the next lacked, and the guarantees only said so. Nothing forced this: the replicas had all the information.

| Option | Outcome |
| --- | --- |
| Keep a backlog out of the picture until a majority has it | Not built. The replicas would still learn of that majority at different moments, so the barrier would be needed all the same. |
| A lagging replica waits for its own pass | Built only as the last resort. A pass can queue for seconds in a merge. |
| Send every read in a merge to the partition's importer | Not built. Each would pay a hop, and importers change. |
| **Treat imports and summaries as home's logs, but let a replica that lacks a backlog pass the read on** | Chosen. Only a read that meets a partition between two replicas' passes pays one more hop. |

The objection to the third option of the first table had lapsed meanwhile, since the barrier's comparison now asks about whatever is not known to be saved.
So imports joined the memory of what is saved, and their own hand-over was deleted. So was `Entente-Seen`, with its call and its part in the client.

A read now fails if it cannot bring what it showed to a majority. That holds back no closure for long: the replicas that lack it form a majority and answer, and a stale read shows it.
A list in a merge finds every replica behind on some partition. After one quick round, the first then waits for its passes.

It cost nothing that could be measured. At `--scale 0.4` on `fibre`, under full traffic on 32 cores, three pairs gave reads at 99% of 53, 72 and 69 ms before, and 51, 74 and 59 after.

## Rival summaries

Records only add up, but a summary can replace another. Rivals were ranked by their tiers, and then by their points. So two tiers that a dead importer had left on one cut-off replica
could later replace a newer urgent tier that reads had shown.

| Option | Outcome |
| --- | --- |
| Rank by the point first | Not built. A newer urgent tier would then replace a whole summary that had been shown. |
| An importer first asks a majority whether any has a summary | Not built. The older one can reach a majority between the question and the newer one's arrival. |
| Never replace a summary by one that lacks some of it | Not built. Two rivals that nobody had seen would stop a partition's reads while its third replica was down. |
| **Each replica that confirms a read's summary marks it on disk, and then takes only a rival that has as much** | Chosen. A marked one also replaces an unmarked rival. It costs one small write for each summary of a partition that is read. |
