# Ordering an issuer's bulletins in one step

## The problem

A bulletin is as old as its first telling, so that an echo adds nothing. But an issuer can use one name for several messages: closed, open, closed.
The third then has the records of an echo. Version 4 of the rule looked for that in step 3, by sequence number, in one session and then in one network.
It took six fixes and 427 lines, and three bugs were still open: `retold-closure-stays-ended`, `two-echoes-end-a-retold-closure` and `retold-closure-outlasts-its-series`.
All had one cause. Step 3 sees one network, and a store kept each value's last telling by number, which may be an echo.

Step 4.2 had grown beside it. Time ordered an issuer's bulletins, and four passes over "families" then took back what time should not have ended.

To learn how much was wrong, `issuer_test.go` draws a true history of messages, and has up to four witnesses in three networks tell, echo and retry them, with restarts and cuts.
Version 4 gave a wrong answer outside the queue for 1,735 of 99,840 such histories.

## What was built

- A store and a row keep each value's first telling, and its newest by stamp.
- A name's last value is the one first told after every telling of the others. The newest tellings of all other values stay in sight until a later bulletin of the series ends them.
- Names go first. Each series is brought down to its last words, and time then orders those and lifts none. That one order replaced the passes.

| 20,000 seeds that were not used in the work | Queued before | Wrong and unqueued before | Queued now | Wrong and unqueued now |
| --- | --- | --- | --- | --- |
| One name | 34.0% | 210 | 46.0% | 0 |
| Serials | 14.6% | 10 | 17.2% | 0 |
| Serials, each used for three messages | 25.5% | 70 | 31.9% | 0 |
| Editions | 8.2% | 4 | 10.5% | 0 |
| Editions, each used for three messages | 23.6% | 61 | 29.5% | 0 |
| All | 21.2% | 355 | 27.0% | 0 |

Those histories are full of mishaps. An issuer that names each message anew, and is passed on in turn, queues nothing however it is echoed.
Of 300,000 status facts of the storm (three seeds at a twentieth), 35,527 were queued before and 35,567 are now, 29 of them for a borrowed weight.
Settled but wrong stayed at 7,710, and false all-clears at 862. The rule's code lost about 480 lines.

In 38 of the 20,000, a fact that showed a graver value now shows the issuer's true last word, in no queue. Most are an echo that gives its true age, which version 4 read by its number.

## What was tried, and guessed wrongly

| Guess | What showed otherwise | What was done |
| --- | --- | --- |
| Only a graver value that is told again need be kept in sight. | Open, closed, open under one name then shows closed for good, in no queue. | Any value is. It is also less code. |
| The graver holds whenever one witness told both. | Reasoning: two desks pass on closed and open, the second a quarter of an hour late. The bridge would show closed. | It holds only if that witness has told nothing provably later. |
| The telling that stands for a bulletin is its first. | Seed 410: the true first was in an era that nothing related, so an echo ended the other value. With the values swapped that is a silent all-clear, in version 4 too. | Under a name with several values, a bulletin starts no later than any telling may have ended. That first held in step 4 alone, until seed 511434 had the echo set a harmless depth aside in step 5. |
| A flagged bulletin queues its fact. | Seed 87328: an old all-clear was told late, with a credible issuer's class, and so overtook the newer closure that had been flagged. | Its own issuer's bulletins do not overtake it. |
| A word that a graver, later one replaces needs no flag. | Seed 46: the graver had the lower serial. | Any last word that loses its vote to an earlier name is flagged. |
| That flag is needed only if the values differ. | A listing then replaced the earlier name, and the later had gone with it. | The test of values went. |
| A last word that keeps its vote needs no flag. | Seed 772361, one of 270,000: a lower teller passed on an old flood late. It could not replace the newer reading in step 4, but had the issuer's class in step 5, and set it aside in no queue. | A last word is flagged if an earlier name is provably told later. Flagging all that stand beside an earlier name would have flagged every bulletin of a sender with no time token. |
| A milder warning should be taken out, as an all-clear is. | Reasoning: a volunteer's fresh "flooded" would lose its vote to a stale "closed", and the fact would show a crew's "open". | Warnings of different series are still taken in the order of telling. |
| A row can keep each witness's newest telling. | Reasoning: a thousand tellers of one bulletin would make a thousand entries. | Only a witness that has told two values has its own. |

A copy of the old rule judged the random facts beside the new one. Of 45,741 with bulletins, 6 became less cautious and unqueued. Each had four claims or more, and in those that were read a later name had ended the graver value.

## What it costs

- A second reopening under one name stays in the queue. It has the records of a closure that was told again, and of an echo of the first reopening.
- A lower teller's all-clear leaves a higher one's warning standing and queued. Before, the two shared the issuer's vote until the warning faded.
- A poller's newest telling is an input. The change feed counts retellings and ignores which they are, or each poll would wake it.
- An old message that is first told after a newer one of its name, with no age, looks like news. No record tells the two apart, so the model left such histories out: 1 in 600. They are [now queued](bugs/old-bulletin-looked-like-news.md).

## Borrowed weight

No issuer signs its bulletins. To weigh a passer-by's warning as the passer-by would trade a true closure for an all-clear. So it keeps its issuer's weight,
and the fact is heard again without that. If it would not then be settled on the same value, it is queued. Only a fact in which such a bulletin is counted pays for the second hearing.

## Repeats

A repeat was an echo if it was no warning, or named any held warning. So 3 t that named a report of 40 t vanished, and so did "closed" that named "flooded".
It must now agree with its original, and a row's answer carries the original's value. A repeated limit queues a fact only while it is fresh, since a relay's readings would otherwise queue it for good.

A reference named no witness, so any sensor of a hub could make an echo of another's closure by its higher number. It can now name one. A release that does not know the field ignores it.
For a reference that names none, there were three choices:

| Choice | Result |
| --- | --- |
| Any witness's higher number ends it, as before | The bug stays for every program that is not changed. |
| Only a report with no witness does | Chosen in the end, and the least code. A system that writes back a sensor's closure without its witness queues the fact until it is ruled, once the sensor reopens, as pruning leaves no sign of whose the number was. |
| It queues the fact until any counted claim is later by more than the window | Built first, and taken out. After that window anyone's report made the fact forget a closure that never came, and a repeated limit was forgotten at once. |
