# A revocation in a move was confirmed by stores that the new map could do without

**What.** While store 1 was being replaced by store 4, stores 1 and 2 confirmed a revocation. Stores 3 and 4 then settled the map alone, and gave the revoked token a home-only fact.

**Found by** a model acting as a tester. `46fe55e` has it too.

**Cause.** A quorum of any one map in use confirmed a document. That was needed while a map took effect before its stores ran, and no longer is.

**Fix.** It takes a quorum of each. A store that is pushed a document says which map it has, so that a publisher who missed the start of a move learns of it.

**Test.** `TestARevocationInAMoveNeedsTheStoresOfBothMaps`.

**Cost.** In a move, documents need both maps' quorums, as reads and writes already did.
