# A restart lost a second summary

**What.** After all the importer's stores restarted with the link down, 6 and 9 of 12 closed bridges were settled open.

**Found by** a model acting as a tester, on running networks.

**Cause.** A file stays live while any chain in it stands, so a retired chain was loaded again. The new chain's pieces were offered one at a time, and each lost to its three tiers.

**Fix.** Every chain is built first, and the one that was last written to stands. Only pieces that changed the standing chain are ever written. The tests of this also showed that two later tiers could replace a rival's urgent one, so the urgent tier now counts first.

**Test.** `TestASecondSummaryOutlivesARestart`, `TestTheTiersThatStandArePatched`.

**Cost.** None.
