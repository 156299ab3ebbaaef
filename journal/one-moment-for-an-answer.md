# One place for `clear`, and one moment for an answer

## The problem

Fifteen files set or lowered `clear`, and each knew only its own reason. A list could say `unconfirmed` over rows that were clear, and an export judged late rows by the policy of its start. Recorded loads had shown both, and no test did.

## `clear`

A fact now carries an `answer.Clearance`: whether its verdict is a settled all-clear in no queue, and a set of caveats. One method derives the flag. `picture/caveat.go` finds the caveats for verdicts and rows alike, and filters, totals and tiles go by the same set.
`TestOnlyOneFileDecidesWhatIsClear` type-checks the program, and refuses any other write of the field.

Gathering the places showed three that had forgotten `unconfirmed`: a linked row in a shareable export, the verdict in a ruling's answer, and a treaty's preview.

| Option | Why not |
| --- | --- |
| Make `Clear` a method | The Go client shares the type, and released programs read the field. |
| Put the caveats in the JSON | All but one are there already, as flags of the fact or of its answer. |
| Make a doubt a caveat | A doubt queues the fact, which is stored and compared between replicas. A caveat never is. |

## Unconfirmed

The study guessed that one reply was unconfirmed and another not. That was handled: the coordinator asks again. The cause was one step earlier. Every list first asks for the versions of the linked ids, and that read's label was joined to rows that were read later, after the absent store had returned.

Lowering `clear` where the replies are joined was the first plan. It cannot mend a table that is filtered by `clear`, a total of what is settled, or a follower that is owed its all-clears again. So the first read's label now goes into the request, and each replica answers as if it were unconfirmed itself. That costs no call.
The situation report joins about ten reads. They now share one first read, which saves nine rounds of calls, and the report is read again if it turns unconfirmed half way.

The other order was open too: a stream that began confirmed said nothing of later pages that were not. An export's rows now carry that in `loss`. A stream of observations has nowhere to put it, and is cut off.

`TestAnAnswerThatSaysUnconfirmedVouchesForNothing` brings a store back at a chosen call of each of twelve reads. Before the fix, its four seeds failed for things, a search, a table, totals, the preview and the report, as in "things vouches for 13 things, and unconfirmed is true".
Its first form read exactly ten seconds after the restart, which is when the restart's new era reaches the policies, and it was then refused or shown overdue facts. It now waits until the policies stand still.

## An export's policy

| Option | Result |
| --- | --- |
| Keep the first policy | The fault. A policy from before an era cannot place that era's reports, and a revoked source's all-clear went on being exported as clear. |
| Fail when the policy changes | Every restart and revocation changes it, so a long export might never end. |
| Keep the treaty, and take the newest crossings | The rows would name a version under which nothing else was ever judged. |
| Judge each page under the policy in force | Chosen. Each row already has a `policy_version` cell. |

A recorded load then showed an export whose header called a kind partial, and whose later rows of that kind were clear, since the rule had been widened meanwhile. So what the header calls partial or unconfirmed now stays so in every row.

It weakens a promise: one file can now have rows of two versions, and the header names only the first. `TestEachPageOfAnExportIsOfOneMoment` has a treaty, a revocation, a new era and a restart happen after some page. All four failed before the fix.
It replaces `TestAnExportFinishesUnderThePolicyThatItBeganWith`, which asserted the old promise.
