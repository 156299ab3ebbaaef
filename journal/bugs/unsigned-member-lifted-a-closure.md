# A member that had not signed a link lifted its closure

**What.** Two networks had linked a bridge, and one closed it. A third reported 5 cm of water under the other id. That id went back to its own old "open", and a webhook said that the hazard had ended. An admitted crew did the same for good, since it may not sign. A ruling did it too, and one shelter was then counted twice, as settled.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** Any report or ruling by a member that had not signed parted the ids, and a link that is not agreed only warned.

**Fix.** A ruling suspends nothing, and nor does a member with no level that may sign. While a link is suspended, each id shows at least the danger of the joined reports, with and without the awaited members'. Totals count one contested thing, and answers name who is awaited. See [the design](../own-claims-and-loans.md).

**Test.** `TestNoReportOfAMemberThatHasNotSignedEasesAnID`, `TestAMemberThatHasNotSignedLiftsNoClosureAndIsNamed`, `TestARulingSuspendsNoLinkAndNorDoesAMemberThatCannotSign` and `TestTotalsHaveOneUnsettledThingForASuspendedLink`.

**Cost.** An awaited member's own "open" lifts no closure until it signs, or an officer rules. Links that only a ruling or such a crew had suspended are agreed after the upgrade. A suspended fact is judged about six more times. Stored rows have a new format.

**The fix took a closure out of its county's totals,** which a model found as a tester. Totals counted the first id, though the place or the beds were the second's. They now count the id that has the place, then the most hazards, then the most facts, and another keeps a hazard that this one lacks.
Counting both where neither has everything was rejected, since it doubles beds. The test is `TestTotalsCountTheIDOfASuspendedLinkThatHasThePlaceOrTheBeds`, and `suspended-link-leaves-totals-short` is what is left.
