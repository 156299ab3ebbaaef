# A kill, and then a damaged page, lost reports that the agent had accepted

**Found by** a model acting as tester, once: 24 reports were lost with `lost: 0`. Another model repeated it on agent processes, each killed 150 times, with a page zeroed after one kill in four. Four of 40 runs lost reports unseen.

**Causes.**

1. When its newest root is damaged, bbolt goes back one commit. Only the note in `agent.lock` showed that, and a kill or a power cut can leave the note behind. The producer's retry was answered `again` from the commit that was then dropped, and the spare was cut back to match.
2. That answer could also rest on a commit that the killed process had not synced. This was found by reading.
3. The spare was rewritten in place. A kill then left one copy, and the next damage lost 18 reports, which were counted. That was one run in 120, once the first cause had gone.

**Fix.** A root that fails its checksum starts a salvage, whatever the note says. A transaction that finds the note behind syncs the file and writes the note. The spare is rewritten beside the old one, and renamed.

A model that tested this showed that a damaged older root then stopped all sending on a full disk, where no salvage fits. So if the salvage fails, and the spare shows that the root hides no report, the agent goes on.

**Tests.** `TestADamagedRootThatHidesNoReportStopsNoSending`, `TestADamagedRootLosesNothingThoughTheNoteIsBehind`, `TestAReportIsAcceptedAgainOnlyOnceItsCommitIsNoted`, `TestTheSpareIsWholeWhileItIsRewritten`.

**Cost.** Two small reads for each transaction. On a full disk the spare gives up its room only when a copy of what still waits will fit, or nothing waits. Until then sending goes on, and nothing is accepted.
