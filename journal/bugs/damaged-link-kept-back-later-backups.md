# A damaged link kept back the later backups

**Found by** a model acting as a tester, on the real program.

**How it showed.** A middle file was cut short before its first block. The restore never read the last file, and did not say so.

**Cause.** A failure with no record loaded was taken for a failure of the network.

**Fix.** A restore stops only if no store answers or is available, and then names the files that it has not read.

**Test.** `TestNoFaultOfOneBackupCostsWhatAnotherHas`.

**Cost.** None.
