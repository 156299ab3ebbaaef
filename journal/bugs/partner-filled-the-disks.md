# A partner could fill the disks within its quota

**What.** A partner's reports filled a network's disks, so that it could save no closure of its own. That took long values or outlines, or one store with a larger disk than the others.

**Found by** a model acting as tester, on the real programs.

**Cause.** An account counted only the partner's blocks, and not the picture's copies of them. And only the store that imported a block looked at its own account, though every replica keeps the block.

**Fix.** An origin is charged for as large a share of the picture as it has of the logs. Stores tell each other in repair which origins have filled their share, and none imports those.

**Test.** `TestAnAccountHasItsShareOfThePicture` and `TestAStoreWithALargerDiskKeepsToItsPeersQuota`.

**Cost.** Accounts fill sooner, and the smallest disk sets the limit for its peers. The share of the picture is an estimate, which is too low for a partner whose reports take far more of it than home's do.
