# A leaver that was down handed over nothing

**What.** A network whose stores, or the first three of them, were down when it left gave its former partner none of its last reports. The link closed, and closures that were saved in the cut stayed unknown there. What did cross came in the order of partitions, urgent or not.

**Found by** a model, while mending [the bound on last reports](leaver-hands-over-later-reports.md).

**Cause.** One store listed the whole network, and only within five seconds of having known it to be a member.

**Fix.** Each store lists what it holds itself, just before the leaving counts there, however late that is. The lists are put together once every store in reach has given one. They give an import point only if most replicas of each partition could date theirs.
A store that was given reports without the documents of a quorum, as after a pause, lists only what it had at its start. Listing its own log as well was tried, and let later reports through: another store may have forwarded them.
Urgent reports are sent first, and what has come is stored every two seconds. No store wakes for a leaving that has not happened.

**Still open.** The former partner shows no backlog meanwhile, since the stream does not say how long it is.

**Test.** `TestALeaverThatWasDownHandsOverWhatItHadSaved`, `TestALeaverWhoseStoresReturnOneByOneHandsOverAllAndNothingLater`, `TestAStoreThatTookAppendsBeforeItHeardOfTheLeavingListsNoneOfThem`, `TestALeaversUrgentReportsCrossFirst`.

**Cost.** A store that takes appends renews its lease on the documents, at most every 2.5 s. Every store publishes a list. A leaver that was down gives no last import point.
