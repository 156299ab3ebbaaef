# A store saved a withdrawal in the name of a source that had sent none

**What.** When a store kept a closure at home, it withdrew that source's all-clear abroad, under the source's name and next number. So networks held reports that nobody had sent, two reports had one number, and an honest device was flagged `twin`.
The withdrawal also hid a renumbered device's restriction at home, ended a true reopening, took a closed bridge off home's own map, and cost 10 s after 1,500 boots.

**Found by** three models acting as testers, on real processes. The checker of recorded loads failed on the first three faults. Its tester took that for the checker's mistake.

**Cause.** The [fix for an all-clear that outlives a kept closure](all-clear-outlives-a-kept-closure.md). Two later fixes of that fix each brought new faults.

**Fix.** It is undone. The checker was right: every fact must show who reported it, and a record can end a source's claim only in that source's name. The receipt's warning now says that other networks still go by the earlier reports.
A kept withdrawal keeps its twin, since its source did send it.

**Test.** `api` `TestAStoreThatKeepsAClosureAtHomeSaysNothingInItsSourcesName`. `TestAPartnerCannotTellThatThereAreHomeOnlyReports` no longer allows the withdrawal. The tests of the withdrawal itself went with it.

**Cost.** `all-clear-outlives-a-kept-closure` is as wide as in `46fe55e` again. To queue such a fact at home, so that an officer can share a ruling, would change the rule, and was not tried.
