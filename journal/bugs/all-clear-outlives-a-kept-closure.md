# An all-clear stood abroad after its source's closure was kept at home

**What.** A crew said open, and then closed, citing a home-only report. The store kept the closure at home, and the partner showed the bridge settled open.

**Found by** a model acting as a tester.

**Cause.** Only a kept withdrawal got a shareable twin.

**Fix.** A first-hand warning that a store keeps gets one too, if all that it ends abroad is the attribute's all-clear. The twin is a withdrawal, with no value, note, place or citation.

**Test.** `api` `TestAClosureThatIsKeptHomeTakesBackItsSourcesAllClearAbroad`.

**Cost.** The partner learns that the source gave up its all-clear, and holds a withdrawal that the source did not word. Its sender had meant to share more. The first form of the fix [ended closures too](stores-withdrawal-ended-a-closure.md), and [missed late all-clears and restrictions](dead-stores-kept-closure-leaves-an-all-clear.md).

**Still open.** `all-clear-outlives-a-kept-closure`. A model tried each case in code.

| What stands abroad | Tried | Result |
| --- | --- | --- |
| An all-clear, after a closure that its sender marked | Send the withdrawal all the same | `TestAPartnerCannotTellThatThereAreHomeOnlyReports` fails. No fix can pass it: the partner must hold the same with the report as without it, and without it the all-clear is right. A sender that wants it ended can send a shareable withdrawal first. |
| A restriction, which is never `clear` | Withdraw it | Beside another source's "open", the fact went from contested `restricted` to settled open. A number would go the same way. |
| A bulletin's all-clear | Withdraw it under its own name and stamp | It ends nothing. |
| | Under its own name, and the kept report's stamp | It also ended a closure that the teller had given under that name, and the fact was settled open. |
| | Under the kept warning's name | It ended the all-clear, and spared another teller's closure in two cases. But it sends abroad a name that only a home-only report has, and says that a warning which stands was withdrawn. Left out. |

**Since undone.** The withdrawal for a kept closure [was removed](store-spoke-in-a-sources-name.md), with its tests.

**Mended by a notice.** A model replaced the withdrawal with a doubt that has no value, from the source `kept:home`. Doubts did not exist at the first attempt. One only adds caution, so it can hide no closure or restriction, and it takes neither a source's name nor its number.
It goes the way of a kept withdrawal's twin, so races and dead stores are covered. It is withdrawn once a shareable report has replaced the all-clear, which tells the partner nothing new.

**Its tests.** `homeonly` `TestAnAllClearIsQueuedAbroadWhileAKeptWarningHasTakenItBack`, over 2,000 random histories; `ingest` `TestAnAllClearThatRacesItsKeptClosureGetsANotice`.

**Its cost.** A partner learns that the source said more, and when. An acknowledgement does not take such a fact out of the queue.
A closure that its sender marked still changes nothing abroad, for the reason in the table.
