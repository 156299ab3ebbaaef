# CSV and lineage hid a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** After a loss of disks, both showed open a bridge whose closure was lost, with no sign of that.

**Cause.** Neither had a place for it.

**Fix.** A last column `loss`, also in features, and an attribute of the judging.

**Test.** `test/doubts` `TestEveryRouteTellsOfALoss`.

**Cost.** One more column.
