# After a restore, a new ruling was taken for a lost one

**What.** A commander ruled closed and then open, and both crossed. After a restore from an earlier backup he ruled closed again, in the same words. When the link returned, the bridge was settled open in both networks.

**Found by** a model acting as a tester.

**Cause.** A ruling is numbered from what the network holds. The same number, inputs and words gave the id of the lost ruling, which the lost "open" names.

**Fix.** A ruling cites a digest of the losses that its network has declared. A retry is compared under the digest of the ruling that was saved.

**Test.** `TestARulingAfterARestoreIsNotTakenForALostOne`.

**Cost.** Partners can tell from a ruling that there has been a loss. A rollback that nobody has noticed is not covered.
