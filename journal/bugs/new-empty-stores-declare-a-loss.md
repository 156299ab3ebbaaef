# New stores that were not provisioned made a healthy network declare a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** Three stores were added to three, and started on empty directories. A loss of 128 partitions was declared, though every report was on the first three.

**Cause.** An empty disk is in doubt for every partition. The new map began before the new stores had made sure that none was theirs, so each passed for a replica that had lost its disk.

**Fix.** A store that waits to enter the map counts toward beginning it only once that doubt is lifted.

**Test.** `store` `TestNewStoresThatWereNotProvisionedAreNoLoss`.

**Cost.** Such a map begins about a second later.
