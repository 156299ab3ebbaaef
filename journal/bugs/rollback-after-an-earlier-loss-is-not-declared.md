# A rollback after an earlier loss was not declared

**Found by** a model acting as tester, on real processes.

**How it showed.** Every disk had been lost and restored, with no restart since. A later rollback of every store raised no alarm.

**Cause.** A loss excused every log whose life began no later than its declarer's, though lives that began on the empty disks went on writing afterwards.

**Fix.** An incarnation is named for the life that found the disk old, and a loss names incarnations. It excuses no life that it names. A store that kept its disk through the loss is still excused until it restarts.

**Test.** `store` `TestARollbackIsDeclaredAfterAnEarlierLoss`.

**Cost.** None.
