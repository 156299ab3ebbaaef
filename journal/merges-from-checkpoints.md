# Merges from checkpoints

## The problem

Six detectors guessed at merges: a point that stood for five looks, a point that leapt, a bulletin that was two seconds late, a long stop of the process, records that came while a point stood, and a cut that the journal could not be told of.
Each had its own threshold and memory, and all went by one store's view of one partition. Five known issues came of that, and a dozen mended bugs.

`TestAMergeIsALinkThatWasDownOrTenSecondsLate` draws twelve hitches in a random order, on three or five stores. On the old code all four seeds that were tried failed.
A store that was away gave a merge five times, and one that reached no gateway twice. A short silence gave one three times, which is wrong only by the new meaning.
The cuts beside failing stores passed on the old code too, so that issue was not reproduced. Nor did the test's burst of large reports make a merge there. The old script for that issue, on a real thin link, passes now.

## The design

One test, in `partner.go` and `lag.go`, says whether a partner lags: its link is down, or the whole network's import point is ten seconds later than it was due. `GET /v1/links` uses the same ages and the same limit.
When a lag begins, a store copies the ranges of the partitions that it leads, in memory and with no call. They become checkpoints under that date. It then saves the date, as a mark, unless another store denies the lag.
The journal's keeper makes merges of the saved marks. It remembers nothing that a successor needs.

| Option | Why it was not taken |
| --- | --- |
| Tell a merge from the times and points of checkpoints alone | An idle network saves none, so an idle hour and an hour's cut leave the same checkpoints. |
| Have each partition mark the beginning and the end, and join the marks at every read | That is 512 records a cut, and each list reads them all. A count of distinct reports reads the whole backlog, so ended merges must be saved anyway. And an ended merge could change when a partition came back. |
| Have the importer wait for a checkpoint before it takes anything late | It is exact, but a warning then waits for a save and for the time, and a checkpoint's barrier itself waits for imports. A copy in memory gives the same ranges and holds nothing up. |
| Believe one store | A store that was paused sees an old point and a dead link. That was `paused-store-merge`. |
| Keep the lags only in memory, and have the keeper ask | A cut is then lost if the journal has no majority and the others restart. |

None of those was built, so the reasons are argued and not measured.

The last store to see a lag dates it, since the others are denied until then. So the date is no earlier than any of their snapshots.
For a second after a cut, a store that stores more of the partner's records moves its date, so that what was on its way counts as before the cut. No ordinary checkpoint is dated for a second and a half, since one with some of the backlog could share that date.

## Ids that were listed twice

The earlier mend took checkpoints when a link went down, but by calls to every store. If the link was back before they answered, the merge was taken to begin at the look before. A link between two ids that had come in that second was then unsure, and so each id had a row.
`TestIDsThatWereLinkedJustBeforeACutAreListedOnceThoughTheStoresAreSlow` delays those calls by 450 ms, and failed in four of four on the old code. Eighteen merges of the outside script had shown nothing. A snapshot needs no call.

That did not end it. On the merged code, beside a full build, the outside script listed one merge of six twice, where the clocks leapt six hours just after the cut.
`TestAMergeBeginsWithWhatWasHeldWhenTheClocksLeapt` lets the stores see the cut before the leap or after it, and failed on 7 seeds of 12: all but one of those in which they saw it after. There were two outcomes.
If the first look after the leap found the link up, or no round of repair had run, there was no snapshot, and the link between the ids was unsure. Otherwise the merge began after the leap, and the past of those six hours lacked what had come just before them.
The two seconds of slack in `flowingAt` had hidden one corner of the second.

The cause was that a snapshot bore the date of the look that took it. A store now notes when it last stored a partner's records. If that was before it was suspended, it still holds of them just what it held then, so the snapshot takes that date, with the store's own records as of its last look. The slack is gone.

| Option | Why it was not taken |
| --- | --- |
| Take what was stamped just before the leap to have come before it | A lifted closure that was held up for six hours would be in no merge. |
| Note the frontiers at each change of the ledger, in the background | It is late by a goroutine's turn, which is the same race, and it costs most under load. |
| List ids once even if their link is unsure | It would also mend a cut with no majority. But both partitions must then agree which of them lists the row, from unsure records that differ, and a mistake loses the row. |

A store that has stored something of a partner's since it woke, or that holds a summary, still takes no snapshot. Its rows are then unsure, as the specification says. The cost is two readings of the clock for each import.

## Rows that gained `unsure`

Two causes are mended, and each has a test that failed first.

- Twins are found by today's index. One that was first reported after a merge made the thing count as a group, so the unsure reports of all its attributes were pooled, and were too many to try.
- A refilled replica gives a whole block where it cannot cut one. The reports from long before the cut that came with it were taken to be unsure.

If every replica is refilled and the stamps do not tell the records apart, the rows still become `unsure`. Nothing then holds the answer.

A third showed in one of two recorded loads: one row of 77 gained `unsure` in a merge during which another partner had begun to lag.
`runningWith` took in every merge that began before this one's end, and that merge may reach the journal only afterwards. An ended merge is now compared beside those that the journal had when its end was saved, by the entries' own dates, so no format changed.
`TestAnEndedMergeIsComparedBesideTheSameMerges` shows that on the journal alone. The load's own interleaving was not reproduced, so that this was its cause is still by reading.

## `partial` in the past

The statement that a kind has been caught up with reached the journal in a second, while a busy partition's checkpoint waited a minute. The keeper now has every partition recorded before it notes such a statement.

## Wrong guesses

- A store's own estimate of the time seemed good enough to date a mark. It is an upper bound, and was 6.5 s ahead after the clocks had leapt six hours. The backlog's checkpoint was then dated before the cut, and no merge had it. A date that is well ahead of the agreed time is now brought back to it.
- The property's first burst filled its link for ten seconds, and the point really was 12.7 s old. That is a merge by the definition, so the burst is now six seconds. The old code had missed it, since it watched only the journal's partition.
- A link that comes up, lets the network catch up and goes down again within a second gives two merges. An older test's flap did that, and now cuts sooner.
- The simulation's story first passed with every mark taken out. Its first cut came before the merge of the first meeting had ended, so that one merge had all the closures.

## What it costs

- A silence of under about ten seconds is no merge. `changes` takes any two times, so what it held up can still be listed.
- A burst that delays the import point by over ten seconds is a merge, on a link that was never cut. So is the time for which some partition, on either side, has no majority.
- A cut costs up to one small record for each store that leads a partition. While a partner lags and its reports come, each such store makes three calls a second. An idle network makes none.
- A merge that a cut overtakes before it has caught up is shown as going on for a minute.
- The code is no shorter: about 800 lines went, and about 900 came. The checkpoint of what a disk held at a start is kept, since nothing else tells a backlog from what came before a power cut.
- The time of a merge was not measured.

## The time that a merge still needs

`TestAMergeSaysHowLongItStillNeeds` failed in two of six runs on a busy machine. It runs in simulated time, so only the order of goroutines differed. With about 5.5 s to go, the estimates were 2, 5, 5, 6, 13 and 18 s.
Records come in pieces of about 2,500, to one store at a time. Each store measured its rate from its own first piece, and the rates were added: three first pieces made three times the link's rate. And a store's rate was up to a second older than its count of what was to come, so a piece could have left the count and be in no rate.
Now a store samples when it is asked, and the network's rate is all that has come over the longest of the stores' times. In 24 runs the estimates were 4 to 9 s. The test is unchanged.
