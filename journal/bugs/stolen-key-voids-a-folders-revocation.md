# A revocation that survived only in folders was undone

**What.** Every data disk was lost, and the key that had signed a revocation was retired as stolen. Two stores' folders had noted the revocation, yet the token worked again.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A starting store signed again the voided revocations of its data directory, and not those of its folder.

**Fix.** It does both.

**Test.** `TestAStolenKeysRevocationOutlastsEveryDiskInAnotherStoresFolder`.

**Cost.** None.
