# A closure that each list confirmed kept its first age

**What.** Monday's list closed a shelter, and today's still had it closed. Yesterday's "open" then came late, as after a cut, and the shelter was settled as open.

**Found by** a model acting as a tester.

**Cause.** A row that had not changed was left out, so today's list left no evidence on the fact.

**Fix.** A list says a warning again once the feed's claim is older than the treaty's `window`, unless a ruling opposes it. An own feed's report supersedes the last, as it always did. An outside feed's is now marked as a confirmation, and supersedes its loader's last, so the fact does not grow. See [the design](../newest-list-wins.md#warnings-are-said-again).

**Tried for numbers** (`confirmed-number-keeps-its-age`), a second time. The number shown was said again with a stamp that reaches back to its last report, so that it could answer no hazard. In an own feed the late 90 then contested the list's 5, which was shown. But each number is reported in each window, which failed the checks that an unchanged list adds one observation. And "a list is no way to read a number" failed, as being shown or not tells a loader of the picture. Without the first, the picture holds nothing by which a list that confirmed the number differs from one that never came. It was not kept.

**Test.** In `TestTheNewestListWins`, "a confirmed closure outlasts an older all-clear that comes late" and the stories after it. In `TestListsThatAreLoadedInACut`, "a closure that a list confirms outlasts what the partner saw before it".

**Cost.** One observation for each warning and window, and a change to step 1 of the rule. Four checks that counted a later list's reports now count its warnings too. A number that is no warning still keeps its age until something opposes it.

**Since.** Every graded cell is now confirmed, by a doubt. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
