# Moving one store back to its old disk declared a loss of everything

**Found by** a model tester, on the real programs.

**How it showed.** A site was moved. Its old machines ran again, were told, and handed over. One store was then moved back to its old machine and disk. The network raised `data_lost`, and default reads gave 503.

**Cause.** That disk remembered the marks of the other old machines. The two real disks lacked them, and so put themselves in doubt.

**Fix.** A machine that has heard of its move forgets its peers' marks once it finds another process running as its store. Until then it keeps them, since its disk may yet be carried to the new machine.

**Test.** `TestAStoreThatMovesBackToItsOldDiskIsNoLoss`.

**Left.** A disk whose machine was never told keeps the marks: see [the open bug](old-machines-cause-a-false-loss.md).

**Cost.** Such a disk no longer bears witness to a peer's rollback.
