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

Neither step fails a read. Home's unsaved reports must not be shown, since they may be lost. A partner's are safe with their origin, and a closure is better shown than held back.
A replica that lacks over 20,000 records, or cannot fetch them within a second, passes the read on, and answers only if no other does.

In a merge, spans of 1,024 records or more are left out. Waiting for them would tie each read to the slowest pass of its partition, and the answer's import points already say that it is partial.
`Entente-Seen` stays for those, and for summaries.

The first draft let a replica fetch imports from the reader's store without taking its documents. That could put a report ahead of its revocation, so the request now carries their digest.
