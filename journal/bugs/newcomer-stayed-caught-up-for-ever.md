# A newcomer stayed caught up after a loss, and in its next state

**What.** A newcomer lost its disk in a cut, and accepted the loss or restored an early backup. It then held none of its hub's reports, and showed a closed road as clear. So did a crew that had caught up in one state and joined another.

**Found by** a model that tested the released program.

**Cause.** The word that a newcomer states was a digest of its pauses alone, so one statement held for ever. A holder's statement that it has a leaver's copies outlived the holder's losses too.

**Fix.** The word also covers the newcomer's stated losses and its requests to join, and only the pauses of that treaty's members. A loss outdates the statement about a leaver's copies.

**Test.** `TestANewcomerCatchesUpAgainAfterALoss`, `TestACrewFollowsTheStateThatItLastJoinedAndCatchesUpThere` and `TestALossOutdatesALegacy`.

**Cost.** A newcomer that has had a loss, or had a treaty before it asked to join, has another word than under earlier releases. It is partial after the upgrade until it has heard from its neighbours, and a partner on an earlier release lists it as behind. If the only holder of a restricting leaver's copies has a loss, later joiners are partial until it imports the leaver's file again.
