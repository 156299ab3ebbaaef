# A failed read was taken for damage, and the bytes were deleted

**Found by** a model that tested release 0.3.0 with system calls that fail.

**How it showed.** Three stores' reads gave EIO for three seconds. Afterwards 33 of 3,000 saved closures were gone from every disk.

**Cause.** `Shelf.Read` dropped the error of the read, and called the frame damaged. The ledger then forgot the block, and deleted its file before any peer had supplied it.
The same mistake was in the reads of `documents` and of a folder's `maps`, which were then written over, of summaries, whose files were retired, of the note of snapshots, and in an agent's salvage of its outbox.

**Fix.** An error of the disk is now `ErrUnreadable`, and the block stays held. It is set aside only if it fails for a minute while the disk takes and returns another file.
A block that is set aside, for any reason, keeps its file until its records are held again. A replica that has got them all back declares no loss, whatever its peers lack. A start that cannot read one of the other files fails. An agent tries a failing file for 20 s before it gives up a sector, and gives up none if its enrolment cannot be read either.

Setting a block aside at once would have kept the bytes too, but three seconds of errors on shared storage would still have declared a loss.

**Tests.** `logstore` `TestADiskThatGivesNothingForAWhileLosesNothing` and `TestAPieceThatStaysUnreadableIsKeptUntilItIsHeldAgain`; `store` `TestReadsThatFailOnEveryDiskLoseNothing`, `TestBadSectorsOnAMajorityAreNoLossIfAPeerHasTheirReports` and `TestAStartThatCannotReadItsDocumentsChangesNothing`; `fieldagent` `TestASalvageOutlastsAPassingReadError`.

**Cost.** A bad sector is refilled a minute later. One in `documents` now stops the store, as one in `state` did. The manifest has version 3.
