# A crew that joined a second state rejoined the first

**What.** A crew left one state, and was admitted in another whose treaty had a lower version. Its link to the first opened again, and its closures went there. If it asked without leaving, or after it was dropped, the first state's closures became unknown at the crew, and went onto its drives for the second.

**Found by** a model that tested the released program.

**Cause.** A newcomer followed the highest version that had ever admitted it, among unrelated treaties. Its history had only the treaties that it had signed, and an admitted member signs none.

**Fix.** A request names the earlier ones. A newcomer follows the treaty of the last that was granted, and a request for another state ends one that is still open. A member that has partners may not ask elsewhere. The treaties that an admission ended are in the history, so their members are former ones, whose reports count and are not passed on.

**Test.** `TestACrewFollowsTheStateThatItLastJoinedAndCatchesUpThere`, `TestACrewThatGoesBackToItsFirstStateCatchesUpAgain` and `TestARequestForAnotherStateEndsAnOpenOne`.

**Cost.** A join request has one more field, which earlier releases ignore. An admitted member must leave before it asks to join other networks.
