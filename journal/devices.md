# One test of order for a device's reports

**Problem.** A boot's numbers are the order of telling, in one run of the numbering. Three things break that: a restart under the same boot name, an age, and a date.
Steps 3.4 to 3.6 had grown a dozen tests for them. Where a record still could not show the doubt, the store read the session and widened a stamp.
That could not see a request that overlapped, or a home-only report, and each widening bred a bug of its own. Four known wrong answers were left.

## The principle

**A number ends a report quietly only where all else bears it out.** The report is compared with one successor. If it reads later, starts later or ends later, or is graver and has only backdated successors, it stays in sight until there is proof.

The old rule asked "ends later" only of devices with no clock. A reset clock therefore hid a restart, and the store had to look. Now a higher number supersedes only what it ends no earlier than, whatever the clocks read.

| Option | Result |
| --- | --- |
| Ask for proof of every all-clear | On paper. Two reports of one batch are never provably apart, so each offline crew would contest its own reopening. |
| Compare with the greatest bound of all higher numbers | On paper. One higher number with no token and another that came late each hide one sign of a restart. Asking that some one report passes every test is exact, but quadratic. |
| **Compare with the plain higher number that ends last** | Chosen. It is a running maximum. |
| No slack for "ends later" | On paper. A steady clock's stamp ends late by its request's time on the way, so a burst in two requests would be contested at random. |
| A flat slack of 10 s | The old store had that, and a restart within it was lost. |
| Slack only with readings, less the gap between them | A slow request is late by a few seconds in all, and a reset clock adds its step. But a steady device's restart within ten seconds was lost. |
| **That slack, but none for a graver report** | Chosen. See [below](#quick-restarts). |
| Flag a milder report with only backdated successors too | On paper. A gauge that gives ages is never provably past its last reading, so each rise would be queued. |

The rule knows nothing of lanes, and needs nothing: each side judges what it holds. One flag is left for reports, since `arrived-later` differed only in not holding.

A retry that is stamped again also ends later. So a store looks for the first copy whenever a stamp may end over 10 s after its report. A steady clock is spared if its readings account for the time since its token, which keeps the look off an offline backlog.
A prompt closure from any other clock no longer waits for a barrier.

## An age or a date

Two dated reports are in the order of their dates. Two aged ones are in no order, since either may have been held back. Both had the mark and a reading, so the rule could not tell them apart.

| Option | Result |
| --- | --- |
| Ask proof of both | A dated sensor's backlog has one stamp, so the day's worst reading would hold, and nothing would be pruned. |
| Tell them by their stamps | A held-back age gives the very stamp of a date from a fast clock. |
| Another code in the confidence | 53 codes are free, and 101 are needed. A partner on 0.2.0 could not read an aged closure. |
| Store the reading less the age, as a date | An age is right only to a tenth, so that still ends a closure with no proof. |
| **Store an aged report with no reading** | Chosen. Release 0.2.0 already asks proof of those, so its partners gain too. |

The reading is kept in `cites`, which pictures keep and no rule reads, and answers put it back. The age itself is not kept: the stamp has it, and the rule needs only to know that there was one.
This changes the id of such a report. So the look for a retry asks for both ids, and one that was saved before the upgrade counts once.

**Cost.** A source that gives ages and no token never proves anything, so its closure holds until a plain report, another witness or a ruling ends it. Its reports of one value still supersede each other, so they do not pile up.

## Partners

Every backdated report is marked, since partners that cannot read the mark are refused. A partner on 0.2.0 leaves its own warnings plain until it has heard `reads-marks`, so that is still said, and no longer awaited.

Such a partner keeps its own rule. It drops a renumbered closure from a device that kept its token and reset its clock, which the widening used to show it if it came over 10 s later. No record can mend that without reading the session first.

## The model

`TestADevicesLastSightingIsShownOrQueued` draws a device's true history, with tokens, ages, dates, restarts, reset clocks, late requests, retries, both lanes and a second era. It stamps with the product's code.
After each request the fact must show the last sighting or be queued, and a device that keeps its promises must never be queued. A million seeds gave 7.5 million answers and none wrong. The old rule, without the stores' widening, was wrong in 122 of the first 20,000 histories. Of those histories' answers it queued 17.2%, and this one 18.2%.

It found one fault that no story had: after a restart, a withdrawal may get the number of an all-clear. Twins both stand, and a withdrawal contests nothing, so the all-clear was settled. Such a withdrawal is now flagged.

**A wrong guess.** I expected dated reports to be in order whenever their dates are. Two that are a few milliseconds apart can have their starts change places by a tick, and are then contested. The model's faithful devices leave a second between dates.
To let the dates decide there would undo the stamps that 0.2.0 widened by one tick, to keep an aged closure in sight.

## What no rule can tell

In each row the store gets the same bytes, in the same order and at the same times, in both histories. So any system answers alike, and to queue the first is to queue the second.

| Harmful history | Harmless twin | Why the twin cannot be queued |
| --- | --- | --- |
| Open as number 900 is held up on its way. The device restarts, keeps its token, and says closed as number 1, which arrives first. | Closed as 1, and later open as 900, under one token. | It is every reopening that is made before a new token has come, as in any offline batch. |
| After a restart the device says closed again under the number, and with the reading, that a ruling has weighed. | A retry of that report. | A retry must count once, or no ruling would last. A newer token does not part them: clients fetch one before they retry. |

Queueing the first was tried: a milder report ended a graver one of its boot only under a newer token. The model failed at its third seed, where a faithful device's road stayed closed after its own reopening, and so did four of the rule's scripts.
That breaks the rule's first promise, and no sender without time tokens could ever end its own closure. Refusing is no better, since the store cannot tell which request to refuse.
The second [now reopens the ruling](bugs/closure-said-anew-stayed-ruled-open.md) if it comes under a newer token.

The model leaves these out: a device restarts only once its requests have landed, and tells only of what it has seen since. A new boot name at each restart avoids both, and the agent and the Go client take one.

## Quick restarts

Two thresholds hid a restart that the records showed, and [neither was a true limit](true-limits.md#renumbering).

**Beside a higher number.** A steady device's closure was forgiven for ending up to 10 s after its all-clear, and any device's for starting so. A graver report now has no slack.
A milder one keeps it, since to lose that opens nothing, and a rising gauge would otherwise be queued whenever one request was slow.
`TestAGraverReportThatMayFollowAHigherNumberIsHeard` failed at its first seed. The model's steady clocks now step back by a few seconds too.

**Beside a ruling.** A closure that came again reopened a ruling only from the next grain on, since summaries round their stamps. Rulings and such reports now keep their exact ends in a summary, which its format could already say.
I first thought of reopening whatever is not a grain older than the ruling. But then an officer who ruled within a minute of a retry would have to rule again.
Across networks the crossing's doubt now counts against the ruling. `TestARulingSettlesAClosureThatCameAgainOnlyIfItWasMadeSince` failed at its third seed.

**Cost.** A steady device that eases its own warning within seconds, in a request that is quicker than the warning's by more than that gap, is contested until its next report. The model used to require that a faithful device is never queued, and now excepts just this.
Two reports whose stamps agree to the tick, under one token, remain the first row above.

## Size and figures

| | Before | After |
| --- | --- | --- |
| Steps that flag a report or let it stand again; their words | 3; 696 | 2; 347 |
| Lines of the rule's code for steps 1 to 3, for reports | 916 | 763 |
| Lines of the stores' code that widened stamps | 198 | 0 |
| The storm at 0.05, one seed: queued; settled but wrong; false all-clears | 11.77%; 2.49%; 0.295% | the same |
| The drill at 0.004, seed 4177, every thing sampled, one run: the same three. Other changes of the rule are in it | 12.00%; 2.40%; 0.388% | 12.01%; 2.41%; 0.388% |
| Judging one session of 500,000 reports whose readings run backward, one run | 0.7 µs a claim | 1.3 µs |

