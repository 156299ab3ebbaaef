# A restore with one store away hid a rollback for good

**What.** Every store was put back to a snapshot, and one was not yet up when the operator restored. A closure from after the backup was gone, with no `loss`, no alarm, and an old cursor still served.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A store that was away might have held the backup's reports, so nothing was declared. The restore then stored them, and with that the evidence was gone.

**Fix.** A backup's reports were saved. If a majority of their replicas count, and lack them, the loss is declared whoever is away. The same restore ends it.

**Test.** `TestABackupShowsARollbackWithAStoreAway`.

**Cost.** One old disk, with the other holder away, is now declared a loss by a restore. Default reads did lack those reports.
