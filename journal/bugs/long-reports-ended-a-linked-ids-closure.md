# Long reports ended a linked id's closure

**What.** Two agreed ids showed a closure that was reported under one. A source of the lowest level saved 1.2 MB of long values. The other id then showed its own older "open", queued, and the feed said that its hazard had ended.

**Found by** a model acting as a tester. The fix for heavy twins had caused it.

**Cause.** An oversize group judges each id alone. Former ids lent their warnings only to an id with no value of its own. A chain that grew past 16 ids did the same.

**Fix.** An id of an oversize group is lent, as doubts, the warnings and limits of its former ids that are graver than its own value. A ruling ends them.

**Test.** `picture` `TestIDsThatAreTooLargeToJudgeTogetherKeepEachOthersWarnings`.

**Cost.** While the group is oversize, a closure that the other id's later "open" had ended shows under both ids, and not only under its own.
