# Two replicas work, and the third borrows

## The problem

Each of three replicas unpacked a backlog and judged it. In a field merge, the pass over the blocks is 24% of a store's time and judging 41%. Sparing one replica both would save a fifth, and that is the most that this can gain.

Having one replica work for all was [built](judged-once.md), and [withdrawn](bugs/replicas-showed-a-faulty-importers-verdicts.md): its mistake showed on all three, and comparing them found nothing. Samples miss one dropped closure.

## The pass

The importer names a second, which makes its own reduction. The third is sent the importer's, asks the second for a hash, and takes it if they are equal.

A tally covers all that its maker held, and under traffic no two replicas hold the same. So they compare only what the blocks add. That is true for the third if it holds all that the importer did, and if the surveys show that nothing else which it holds can be a copy.

| What failed | Why |
| --- | --- |
| The importer waited for the second's answer, and then sent the third its blocks | Repair saw that the third lacked them, and copied them first. The third now has the blocks at once, and repair waits for it as for any pass. |
| Under 1% of a field merge was borrowed, though the tests passed | Sightings were sorted by a number that each process gives its tellers, so no two replicas' runs had the same bytes. A test's replicas share one process, and the reference storm has no places. They are now sorted by a hash of the names. |

The second is the replica with the fewest passes in hand, so a slow store is the one that is spared.

## The verdicts

The borrower is fixed for each partition, since two that asked each other would both judge. It asks both others for their newest verdict runs, and holds no core while it waits, which the first design [once did](judged-once.md#what-broke). It takes a row if both have it alike, with its own label and under its own policy.

To have the second send only hashes would save bytes, but it would have to read each row, as the borrower now does. Reading both took 0.66 core-seconds for about 210,000 verdicts, where judging the other two thirds took 11.

A status or a list does not wait for lenders, and judges what is due. So the last partitions of a merge are judged three times. Linked ids and places are never borrowed.

`TestBorrowingVerdictsGivesWhatJudgingWould` and `TestABorrowedReductionIsTheOneThatTheReplicaWouldMake` spoil each lender's work in turn, among replicas that hold different records. A faulty borrower lends nothing in that role.

## What it gains

These are single runs of `entente drill --workload field --again`, in full-sized partitions and under light traffic. The machine had six to twenty busy threads a core, and equal work varied by a half between runs. **The gain in a whole merge was not measured**, and the totals below do not show one.

| | Borrowed | Core-seconds with | Without |
| --- | --- | --- | --- |
| The passes, in three partitions | A third of all copies of the records | 4.2 | 5.4 |
| Judging, in those | None, probably since all three ended together and the status was asked | 5.9 | 5.7 |
| All of the stores' profiles, in those | | 25.1 | 23.9 |
| Judging over the passes, in eight partitions, with no pass borrowed | 213,000 verdicts | 1.04 | 1.31 |

## Not built

- **Sparing the second judgement after a summary.** A verdict's digest covers every input with its role, and a summary leaves most inputs out. So the records must be judged even when they bear it out.
- **Fencing the picture's layers at a cut.** Going back to the logs was 1.0 of 57 core-seconds in a field merge by satellite, with one store a side. Recoding was 20, judging 11, and making and reading the summary 9.
