# A loss of one partition hid a rollback of all

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sole store went back to a snapshot that had a bad sector, and the loss of that partition was accepted. A partner or a restore then brought a thousand later reports. No rollback was declared, and a closed bridge was `settled open`.

**Cause.** Any loss that a later life declared excused a missing block, whatever its partitions.

**Fix.** It must name the block's partition.

**Test.** `TestALossOfOnePartitionHidesNoRollbackOfTheRest`.

**Cost.** None known.
