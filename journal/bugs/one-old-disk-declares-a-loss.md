# One old disk declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** A store came back on an old disk, long after a peer's had been replaced and refilled, and a loss was declared. With five replicas, so did a store that had only been off.

**Cause.** It remembered a life of that peer which the peer's new disk had never heard of, so the peer doubted itself again.

**Fix.** Marks carry the number of times that the disk has been doubted, and a store passes over any from before its last doubt. That replaces the list of disowned lives. While a doubt is not yet on disk the store gives no mark, so its peers keep theirs.

**Test.** `store` `TestAnOldDiskThatRemembersAPeersFormerOneIsNoLoss`, `TestAStoreThatWasOffWhileOthersGotNewDisksIsNoLoss`, `TestADiskFromBeforeARefillIsStillCaught`, `TestADoubtThatAFullDiskCannotSaveComesBack`; `sim` `TestAnOldDiskAfterAPeersNewOneIsNoLoss`.

**Cost.** A few bytes in each receipt. A disk that was replaced under an earlier release can be doubted once more by an old memory.
