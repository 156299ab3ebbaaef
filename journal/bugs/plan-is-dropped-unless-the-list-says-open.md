# A plan was dropped unless the list said open

**What.** A road that a list first had as a planned closure stayed clear on a crew's earlier "open" when that closure began. So did one of which the list's last word was a blank or a closure.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A plan was carried as the end of the feed's harmless value, and here the feed had none.

**Fix.** Every plan is now a listing with no value and an end, and step 11.5 reads any listing that is no warning. [The design](../plans-of-their-own.md) says why it has a boot of its own.

**Test.** `fileimport` `TestAPlanBoundsEveryEarlierAllClear`, `TestOnlyAWholeNewerListPutsAPlanOff`; `verdict` `TestAListsStatedEndStandsUntilAReportFollowsThatEnd`.
