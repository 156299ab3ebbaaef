# Old machines can still cause a false loss

Open, as `old-machines-cause-a-false-loss`.

**Found by** a model tester, on the real programs.

**How it showed.** The network raised `data_lost`, and default reads gave 503, with every disk whole. There were two ways.

1. A store that stayed was off during a move, and started together with the old machines.
2. A partner met a former site first, took its reports, and later handed them to the real site.

**Cause.** In the first, the store takes old machines and real ones for the same peers, mixes their marks, and passes on any loss. In the second, the real site probably cannot order the two sites' eras, so it cannot show that the reports were made since its stores started.

**Why it is open.** No fix was written. The first needs addresses in the stored marks and in the document of a loss, which changes two formats. In the second, the evidence is that of a true rollback, and excusing it could hide one. Both end in a refusal and a page.

**Test.** `TestAStoreThatMissedAMoveTakesNoLossFromOldMachines`, `TestAFormerSitesReportsFromAPartnerAreNoRollback`.
