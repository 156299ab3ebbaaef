# An all-clear has to be earned

## The problem

Tried as its users would use it, release 0.1.0 had some twenty ordinary routes to "settled, open", in no queue, while the best evidence said closed: a word that the
treaty lacked, a depth in quotes, a lost phone revoked, a level re-rated, a closure passed on by radio, a ruling that lapsed after twelve minutes. Each followed the documented
rule, so the rule was at fault: its doubts fell on the wrong side. Rule 2 is the eleven promises of [internal/model/verdict/README.md](../internal/model/verdict/README.md). The queue must not be the price: of the storm's
status facts at most 12% may be queued, 2.7% settled but wrong and 0.34% false all-clears, and 3.5% of its numeric facts queued.

A plain model, comparing claims in pairs, already existed for most of it. Four parts had only been written down: earlier treaties, what they mean for cold entries, "a ruling of hazard must be
named", and overdrawn partners.

## Breaking the untried parts first

Those were added to the model, with a switch for each doubtful reading, and with six new properties beside its own. Each switch ran on 40,000 random facts, and the readings that were
kept on 300,000. What broke:

| Reading | Smallest counterexample | Taken instead |
| --- | --- | --- |
| Queue any fact with an unanswered hazard of an earlier treaty | The treaty raises `hazard_at` past 29. A lone report of 29 is then queued, and so is every later one, for ever. | Not if the value shown was itself a hazard then: nothing is hidden. |
| "Unanswered" is judged by today's classes and window | Two inputs, a closure and a much later "open" whose class could not answer it before the new treaty. The fact opened in silence. | The whole hearing is run again under the earlier treaty. |
| Only *hazards* must be cold under every treaty | The report that answered a hazard under the old treaty goes cold under the new, so dropping cold entries queued the fact. | Every entry must be. |
| Only rulings that are empowered today can overrule | One officer closes, another reopens, and both are demoted. The closure, lifted long ago, came back. | So can those of the last treaty that empowered it, or any later one. |
| Under `together`, only its own network ends a ruling | That network loses its mandate, and nobody can ever clear the fact. | Or all who now rule together. |
| An unmapped input queues its fact, whatever is ruled | A level is dropped, and its facts can never leave the queue. | A ruling that names it clears it. |
| Stores prune rulings, or an author's next replaces the last | "Closed", then an "open" that does not name it. | No ruling is superseded. A replaced one still overrules what it named. |
| An overdrawn partner's other claims simply weigh nothing | Its revoked source had queued a fact. The overdraft hides the revocation, so the fact left the queue. | They queue as revoked ones do, since any of them may be. |
| Its unlisted words hold, as its hazards do | Its "submerged" answered a home hazard of 30 cm. | They count among its other claims. |

Two faults turned up that no switch was looking for. A shelter that one member had ruled closed left the queue as soon as any unnamed report disagreed, because a reopened ruling was no longer pending: 0.1.0 had
this too. And dropping all but a bulletin's earliest tellings is wrong once its teller is overdrawn, so the product keeps every telling live.

Four switches broke nothing in 40,000 facts: letting an overdrawn partner withdraw or overrule, letting a withdrawal end every earlier ruling by time, and not asking earlier treaties about revoked sources.
The cautious reading was kept for each, by argument alone. An overdrawn partner could name a home ruling in one that lasts a second, and a withdrawal can hang at a paused store until after its author has ruled again.

**The price of promise 11** is that a treaty cannot shorten the queue by loosening the rule, since a report does not say under which treaty it was made. Dating treaties was not tried: no clock that both sides
trust could do it. A joiner would have had no class under the earlier treaties, so it could have answered nothing and none of its reports would have gone cold. It takes its first classes backward, as a leaver keeps its last.

## Where the product goes beyond the model

| Change | Why |
| --- | --- |
| Repeats of different originals do not replace each other | A radio desk passes on a chief's "closed", and then a caller's "open". The first was pruned. |
| A bulletin that is no hazard is credible only if a credible class told it | Once gauges are credible for depth, so is the example's issuer, and the public could have answered a flood in its name. |
| `any_class_answers` needs the treaty's credible class, not the attribute's | Otherwise a volunteer's 5 cm ends the hold of an officer's 80. |
| An unlisted issuer's warning holds as its teller's own | Giving it the teller's weight would settle the fact in no queue. Holding shows the value and queues it. |
| An unreadable record queues its fact | It may be a closure in a later format. |
| A report that is outdone never stands again | Else a retry with no token, or a device's clock, could have given an old report new weight. |
| Format 1 rulings of the store's own boot end those numbered before them | 0.1.0 never named an author's previous ruling, so every lifted closure would have come back at the upgrade. |
| A ruling's end is a span after its stamp | A time of day would rest on a wall clock, and a retry would need the same id. |

## Accuracy

`TestStormAccuracy`, scale 0.05, two seeds, in percent of facts. The newest timestamp is wrong for 6.19%. Rule 1 had 12.3% contested and 2.8% wrong.

| Treaty | Queued | Settled but wrong | False all-clears | Numbers queued |
| --- | --- | --- | --- | --- |
| **The example** | **11.70** | **2.49** | **0.283** | **3.31** |
| No class answers another | 13.89 | 2.45 | 0.266 | 4.72 |
| A live line is clear | 11.28 | 2.58 | 0.289 | 3.31 |
| Gauges are not credible | 11.70 | 2.49 | 0.283 | 3.19 |
| Grain 250 ms | 11.68 | 2.50 | 0.284 | 3.30 |
| Half-life 40 m; 90 m; 2 h | 10.82; 12.69; 13.53 | 2.89; 2.27; 2.28 | 0.312; 0.278; 0.290 | 3.08; 3.76; 4.23 |
| Window 2 m; 30 m | 11.65; 11.86 | 2.50; 2.46 | 0.283; 0.275 | 3.30; 3.33 |
| Margin 1.6; 2; 3 | 11.33; 12.22; 13.89 | 2.62; 2.29; 1.86 | 0.284; 0.281; 0.276 | 3.20; 3.42; 3.89 |
| No cap | 11.65 | 2.49 | 0.283 | 3.30 |
| Dissent 0.25 | 13.82 | 1.99 | 0.270 | 3.60 |
| Credible from routine | 9.37 | 2.92 | 0.370 | 1.57 |
| Weights 1 2 4 8 16 | 11.21 | 2.70 | 0.325 | 3.22 |
| The storm's issuer unlisted | 12.56 | 2.49 | 0.273 | 4.21 |

A grid of four sets of weights, three margins and three half-lives, at scale 0.1, found nothing better. The example gave 11.72% and 2.58% there, and all 36 lay near one line, on which a point of queue buys 0.35 of a point of errors.
The best, weights 1 2 4 5 7 with margin 1.9, gave 11.75% and 2.54%, with more false all-clears (0.299% against 0.288%). So the example's numbers stay as they were. Letting any trained report answer is what pays for the rest.

The drill's full storm, on seed 4177, which no tuning had seen, gave **11.88% queued, 2.63% settled but wrong, 0.329% false all-clears and 3.23% of numbers queued**, on 100,000 things. All four are
inside their limits, and none by much. The drill's old sample of 20,000 has a standard error of 0.23, 0.11, 0.04 and 0.13 on them, which is more than the room left on the first three. So it now scores a tenth of a large storm's things.

## A million facts

Each property runs on 4,000 random facts in CI. On 60,000, one found a real fault: an input that an earlier ruling had named was not flagged `unanswered`, so the ruling that replaced it could not clear
the queue. On a million, one more failed, at seed 254865, and there the property was wrong. Dropping cold entries changes nothing only if crossings agree; when each network leads the other, nothing is set aside.

Of the 28 properties, 24 have passed on a million facts: all eleven promises, and agreement with the drill's plain model. Those of order, pruning, tellers' numbers and overdrafts have passed on 60,000; their
long runs were stopped to free the machine. The sparing of later editions, in step 4.3, came after those runs. A reviewer had found that an old all-clear, typed in late, replaced its issuer's newer closure,
because time was asked before editions. Asking editions first would let one all-clear that is dated far ahead silence its issuer for good, so time still wins when it brings a warning.

## Speed

The rule does more, and the first version took 1.9 times the instructions of rule 1 on the storm's facts. The machine was too loaded to time, so these are Cachegrind's counts.

| Version | Instructions a fact | Misguessed branches |
| --- | --- | --- |
| Rule 1 | 8,560 | 80 |
| Rule 2, with the rounding and classes of cold claims left out | 16,280 | 146 |
| And cold claims found in two loops over local slices, only odd claims sorted into kinds, and numbers' limits worked out once | 13,380 | 128 |
| And no search for a leader when all agree | 13,330 | 129 |

Rounding only the live entries was the obvious saving, and timings could not show that it gained anything. The cost was in method calls that reloaded every slice for each claim.
What is left is flat: no function has an eighth. In profiles of two merges at scale 0.1, run side by side, the rule's share of all processor time rose from 5.4% to 8.1%, and the picture's stayed at 10%.
The aim of no rise was missed by that much. Half of the claims are cold, and each is still unpacked, read and hashed at every verdict; a picture that keeps only live entries at hand is the way to win that back.
