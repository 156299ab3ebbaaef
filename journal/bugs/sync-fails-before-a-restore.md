# The first step of ending a loss failed on new stores

**What.** With most stores gone for good and others in their place, `entente sync` exited 1 with "no longer part of its network, or not yet". The restore after it worked.

**Found by** a model acting as a tester, as a lead; another model reproduced it on the real programs.

**Cause.** The docs had the steps in an order that cannot work. `sync` succeeds only once a majority of the map in force holds the documents, and there is none until a restore puts the new map in force.

**Fix.** Such a store says what to run first, and the docs give that order. To let `sync` succeed would call saved what no majority holds.

**Test.** `TestARestoreOntoStoresThatAreAllNew`.

**Cost.** Revocations since the backup can be made again only after the restore, so clients must be kept out until then.
