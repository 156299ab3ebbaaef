# Lists of linked ids waited during an upgrade

**What.** While a network's stores ran two releases with different formats of run, a list took 5.4 s. When the cluster version was then raised, every store took some partitions for damaged, and rebuilt them.

**Found by** `TestANetworkIsUpgradedOneNodeAtATime/linked`, and the logs that it kept.

**Cause.** Guests crossed between stores only as a run, which a store of the other release cannot read, so its host tried until the reader gave up. And the search for rows that the next rule changes read a linked thing's memo as a verdict.

**Fix.** A request for guests names its asker's formats. If they are not the callee's, the copies go as plain CBOR. To refuse at once would not do: among many stores, none may hold both partitions, and all replicas of one may run the other release. The search now passes over memos.

A memo still crosses as its bytes, so a release that changes their layout must treat that as a change to a call.

**Test.** That test passed twice with the first fix, when its slowest list took 0.8 s, and four times with both, when that took 0.4 s. `TestGuestsShowWhatGroupsGatheredAfreshDo` compares each copy that is sent plainly with the same copy sent as a run. No test asserts that nothing is rebuilt: the logs of four runs had no such line.

**Cost.** Plain copies are larger and slower, for as long as the releases are mixed. That was not measured.
