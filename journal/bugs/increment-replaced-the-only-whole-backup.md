# An increment replaced the only whole backup

**Found by** a model acting as a tester, on the real program.

**How it showed.** `backup latest --after tuesday` replaced a whole file, though the chain's full backup was damaged. After a loss, 111 of 520 reports were in no file.

**Cause.** The command read only the labels of the chain's earlier files.

**Fix.** It reads every file of the chain to its signed end, and otherwise asks for a full backup.

**Test.** `TestNoFaultOfOneBackupCostsWhatAnotherHas`.

**Cost.** Each increment reads its whole chain from the local disk.
