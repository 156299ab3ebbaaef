# A last look before the write, and recall

[Three proofs had fallen](true-limits.md), each about a report that gives a home-only one away: a try that was held up, a repeat that came first, and a withdrawal after a loss.
In each, the network knows or suspects the secret before the report has left. A model looked for one mechanism that ends all three, and found none that keeps the promises.
It mended what can be told before the write. What can be told only afterwards is a limit again, with the proofs below. Another model has since [refuted both](true-limits.md#the-new-proofs) by reading, for a report that has yet to cross. Such a report is now [recalled](#recall).

## One mechanism for all three

| Option | Result |
| --- | --- |
| Hold a doubtful report at home, and release a twin when a link comes up | Tried for repeats, in [a patch](experiments/hold-early-repeats.patch) that holds as if every link were down. A dispatcher repeats a closure, and its shareable original comes a moment later. The id in the dispatcher's receipt never reaches the partner. Home lists four reports and the partner three, the fact has four inputs against three, and it stays marked `home_only` for good. Until the release, default exports and webhooks lack the closure. |
| The same, under the shareable id | Not built. It mends the lists, at the price of a third kind of record in every format and in the verdict. A radioed closure, whose original never comes, would still be missing from default exports and webhooks for a whole cut. |
| Strike the record from its log once the secret is known | Not built. The harmless story pays nothing. But a saved report then never crosses, and a partner that has it already, by a carried file or a moment's link, differs from home for ever. |
| Have a majority witness each decision to share, and a retry follow it | Not built. Both tries get one id, and it is the shareable one. So the report crosses even when its first writer died without writing it, which is worse than today. |

The wrong guess was that the drill would show what holding costs. Its `field` workload passed under the patch, so it does not test early repeats.

## What was mended

**A try that is held up before it is written.** A row that was decided behind a read barrier used to be written unchecked, however long it had been on its way. Now the review counts the names of home-only records that bear on it, such as what it cites and its own kept try.
Its writer counts again, against a majority, and refers it back if there are more. The count only rises, and is of one thing and its citations, so other home-only traffic causes no further review.
A writer whose own check took over half a second makes it again. Both are done three times at most, since a writer with a full disk can never check, and a store that is always slow must still write.

A seeded test pauses a store at a random call of a try, and meanwhile saves the secret and a retry. Before the change it failed in 14 of 75 stories.
That first form also demanded that the retry be kept, which was wrong in a few, since the try can reach another writer before the secret does.

It costs one byte a row between stores. A reviewed row also joins its writer's call for sums, which any all-clear in the same write already makes.

**A withdrawal after a loss.** It was held only if its thing had no shareable record. It is now held unless it takes back a shareable report that is held, and the verdict rule says whether it does. A partner that has such a report hands it back, and that releases the withdrawal.
A seeded test gives 160 things random reports before the backup, in the lost time, beside the withdrawal and after it. Before the change, 96 withdrawals crossed that took back nothing abroad.

The cost is that, in a partition that has ever lost data, a withdrawal of nothing raises `repeat_held`. So does one of a bulletin that only a partner has told and that has not been imported yet. That one waits for an officer, since a partner could otherwise ask for a secret by telling its name.

## What stands

**A repeat that was saved before its original.** The refutation looked at the moment of crossing, when the stories differ. But the lane is decided at the receipt, since it is part of the id, and then they do not.
Take three stories with one repeat in a cut. Its original comes an hour later and is home-only, or is shareable, or never comes. The receipt is the same in all three.

- If it says that the repeat is saved and shareable, P2 has that report reach every partner unchanged, and P4 forbids overwriting it, whatever comes later.
- If it says that the repeat is at home, then in the two harmless stories the report that was saved never crosses. Another must be made in its place, and the trial above shows it listed twice and the networks' inputs unequal.
- A refusal loses a radioed closure, against P5.

After a loss the second answer is given all the same, and P2 names that exception. There it is rare, and an alarm calls an officer. In a cut it would be the fate of every early repeat.
So this limit rests on P2 and P4 as they are written. A product whose receipts promised less could strike the record.

**A try that a replica had written.** The writer appends the try to its own log, and is cut off. The others save the secret and the retry. They hold the bytes of a story with no first try, in which the retry must be kept, and P5 forbids them to wait.
The writer then returns. In a harmless twin, a second replica also took the try, its receipt was lost, and it was then put back to a snapshot of its running machine. That is one disk of three, so P1 holds: the try was saved before anything was secret, and P2 has it cross. Every store has the same bytes in both stories.

The same goes for a writer that stops between its last look and its append. Whatever look is last, a store that stands still just after it wakes with the bytes of one that did not.

## Withholding it at the link

A second model took up the refuter's remedy, and looked for the least design that closes the leak. It built only the alarm below.

| Option, all on paper | What stands in the way |
| --- | --- |
| Stop the record's log at its position | Every later report of that log waits, closures too, and so does the import point. Any source could then cut the network off with two reports. |
| Restrict its kind, with no operator | The same for a whole kind, and only the root key signs a rule. |
| Blank its leaf as its block leaves | A held range would no longer mean held records, and release 0.4.0 could not verify the block. |
| Write each early repeat to a lane that never leaves, and copy it once a partner is in reach | It keeps its id, so the harmless story pays little. It does nothing for a try, and needs steps 4 and 5 below. |
| Call its log mixed, and have the copier of [sharing rules](sharing-rules.md) pass over the record | The least. Offers, inventories, drives and seals already obey `Rules.Access`, so they need no holes. |

The last needs these, and leaks or stalls without any one:

1. A store's statement that some logs of a life are mixed. Sources can cause it, so it needs a budget, and each one has that backlog copied.
2. A new life for the writer, or all that it writes afterwards must be copied too. A retry of the repeat must not put it in the new log.
3. An importer that has no such statement, as release 0.4.0 has none, must give up the spans that it was offered. A relay must obey the statement, and the search for forks must not show the log.
4. The picture must take the record for home-only. Its claim has the mark of its lane, so a later summary of that fact, a default export, evidence and a webhook would each still tell it. The original cannot stand as the reason, since it may be superseded, or in another partition.
5. Both digests must leave it out, or two networks differ for ever. But nobody knows whether a partner took it just before the cut. One that has it must leave it out too, and so must be told which record that is. Its id has no salt, so it must be named in some other way.

Steps 4 and 5 are the erasure of a saved record, which no part of the product can do yet.

## Telling the operator

Only the original's receipt warned, and a device or a crew gets that, and not the one person who can sign a rule. It also knew nothing of citations.
Now a store saves a private note for each such warning, and for each shareable report that cites a name and needed a review. Every ten seconds, the first replica asks whether the originals of its open notes are home-only, and pages with the kind.
So the order of the two writes does not matter, and a restart forgets nothing. A note is open until every partner's import point is an hour past it.

Repeats get no note of their own. They are 2% of an untidy storm, and those whose originals are late would each cost a second write, and a look every ten seconds for the whole cut.
So a repeat under another id raises no alarm. Nor does a try that comes back with its replica, since it has the bytes of a report that an officer has released.

**Cost.** One more write for a batch with such a citation, and one call to each store every ten seconds while a note is open. A note that cannot be saved within a second is lost.

## Recall

A third model built what the second had thought too large. The rules are in [the specification](../internal/model/homeonly/README.md#recall).

**What the earlier options had missed.** They took it that a shareable log can have no holes. But a frontier is a set of ranges, an importer owes only what it is offered, and an origin can cut and seal any range of its own. So one position can simply not be offered, and release 0.4.0 needs to know nothing. That removes steps 1 to 3 above. Steps 4 and 5 need no erasure either, if the ledger hides the position from every reader and the picture is made again.

| Option | Result |
| --- | --- |
| Write each doubtful repeat to a lane that never leaves, and copy it when a partner is in reach | Reasoned. It knows for certain what has not crossed. But every harmless early repeat is then copied within the merge, and holds up the import point. It needs the same hiding, and does nothing once the copy waits in a slow link's backlog. |
| Keep it as home-only until then, and let its twin absorb it | Reasoned. It needs no hiding. But a radioed closure would be missing from webhooks, default exports and the public map for a whole cut. |
| Leave a hole at the link, and change nothing at home | Reasoned. Home would count the repeat as abroad, and so not queue the closure that partners lack. The digests would differ for good. |
| Drop the record from the ledger | Reasoned. Repair, the barrier and the search for losses would each need an exception, and a source could have saved data deleted. |
| Name the position in a private note | Reasoned. Each reader would have to read the notes first, and a replica could hold the note without the twin. |
| **Save the twin at a position that follows from the record's** | Chosen. A frontier alone then says what is hidden, so barriers, backups and the comparison of pictures need no change. The harmless story pays only for a note. |

**Whether it has crossed** cannot be known at home. So the store asks the partners in reach before it recalls, and goes on asking afterwards. It believes only the record itself, since a partner that merely claimed the position would then be sent it. On a healthy link a recall therefore seldom happens at all.

**An all-clear is not recalled.** One may have crossed just before the cut. While it was hidden, its withdrawal would stay at home and no notice would be owed, so for some seconds after the link returned the partner would show it beside a fresh import point. That would trade a leak for a wrong answer.

**A review found two faults by reading.** The notice for a recalled warning was saved after the mark, so a failure between them left an all-clear standing abroad. It is now saved first. And the background look read the name of every home-only record at each start. It now goes from the notes, which are few and bounded.

**What a source can cost.** Each recall has one partition's picture made again, so a partition has a budget: eight at once, and then one for each millisecond a record that it holds. It keeps at most 256 marks in a lane. A watch that has offered a recalled record ends, but never before it is 30 s old.
The first build unpacked a block once for each piece between two holes. A test with 256 recalls in one partition took 76 s, and takes 3 s now that the pieces share one unpacking.

**Cost.** A repeat whose original the writer does not remember now gets a private note, in the same round as itself. The worry above, that these are many, was wrong at a small scale: one network's 598 repeats in `drill --scale 0.0007 --workload field --step 1h` made none. At full scale a writer forgets, and the notes were not counted.
Three seeds of that drill ran by turns on two cores of a machine with a load of over 100, so they can show only a large difference:

| Stores' core-seconds | Before | With recall |
| --- | --- | --- |
| Saving | 27.7, 31.5, 28.2 | 39.3, 34.9, 28.9 |
| Merging | 9.2, 12.5, 6.4 | 9.7, 10.8, 9.5 |
| Saving, the final code on four cores | 31.3, 30.1, 23.8 | 32.0, 33.2, 28.5 |
| Merging, likewise | 9.4, 7.0, 8.2 | 6.6, 9.6, 7.9 |

One pair at `--scale 0.003` gave 133 and 141 for saving, and 22.2 and 21.8 for merging. So saving was dearer in all seven pairs, by a median of 10%, though a profile gives the new loop only 0.1% of the samples. That is unexplained, and needs an idle machine. A home-only write asks one more partition, at the same time as its other look.

**Checks.** Without the recall, all six stories of `TestWhatCameBeforeItsSecretOriginalStaysAtHomeUnlessItHasCrossed` fail. Without the early notice, a partner shows a closed road as clear. The test of a crossing backlog also passes if the watch never ends, so no test shows that step to be needed.
In one run by script, a relay and a third network on release 0.4.0 passed the gaps, showed a record back, and reached home's digest in 5 s. No webhook said that a recalled hazard had ended.

What is left is in `test/known/leaks`. None of it is claimed as a limit.
