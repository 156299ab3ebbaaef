# Machines that the stores had left caused a false loss

**Found by** a model, before release 0.3.0, which listed it as a known issue.

**How it showed.** After a move, the old machines ran again. Their marks, by way of a store that had missed the move, or their reports, by way of a partner, declared a loss. Their time tokens raised a suspicion.

**Cause.** A moved store keeps its name and key, so nothing said which machine had made a mark, a log or a token.

**Fix.** A life ends in a digest of its address, and a backed token is signed with the address. What was made at a former address, and is dated after the stores' start at the new one, shows no rollback. A report or token of that kind raises `network_copied`. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestAStoreThatMissedAMoveTakesNoLossFromOldMachines`, `TestAFormerSitesReportsFromAPartnerAreNoRollback` and `TestATokenOfACopyStopsNoRead`.

**Cost.** Lives that begin in one second at one address differ in 24 random bits, and no longer in 32.
