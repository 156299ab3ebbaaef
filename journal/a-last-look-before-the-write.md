# A last look before the write, and why there is none at the link

[Three proofs had fallen](true-limits.md), each about a report that gives a home-only one away: a try that was held up, a repeat that came first, and a withdrawal after a loss.
In each, the network knows or suspects the secret before the report has left. A model looked for one mechanism that ends all three, and found none that keeps the promises.
It mended what can be told before the write. What can be told only afterwards is a limit again, with the proofs below. Another model has since [refuted both](true-limits.md#the-new-proofs) by reading, for a report that has yet to cross.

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
