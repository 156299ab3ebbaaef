# A replaced root key lifted a sharing rule, and stopped the network

**What.** One store was off during a rotation, and then ran without its peers. The old key gave it `share set --with all`, or a `node move`. The command failed, and yet every store obeyed once they met. Rival rotations from two folders also left the stores with different roots for good.

**Found by** a model, testing real processes.

**Cause.** Those documents outlast a rotation that leaves them out, since it may come from a folder that is behind. Nothing told such a document from one that was signed afterwards. A sharing rule, a pause and a revocation were also taken with no majority.

**Fix.** With no majority, a store takes from the root only what can bring one about: maps, moves and credentials. And [a rotation now has an end](../the-end-of-a-rotation.md), which voids whatever the majority did not hold, and settles rivals.

**Test.** `TestAReplacedRootChangesNothingThroughAStoreThatMissedTheRotation`, `TestStoresThatWereGivenRivalRotationsFollowTheOneThatAMajorityTook` and `TestAStoreThatLostItsDocumentsKeepsNothingFromAFormerRoot`.

**Cost.** A new kind of document, which stays at home. A pause or a revocation now needs a majority before any store holds it.
