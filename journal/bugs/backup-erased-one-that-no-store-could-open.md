# A backup erased a fuller one that no store could open

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sole store had a bad sector, and the loss was accepted. The store was then replaced, rekeyed, or switched off beside new ones. The nightly backup replaced the only copy of 17 reports.

**Cause.** The network's refusal to open the earlier file was taken to mean that it lacked none of its records.

**Fix.** After a loss, a file whose inventory the network cannot open or does not believe is kept. The command fails, and says to restore the file and then move it away.

**Test.** `TestABackupIsKeptWhileTheNetworkLacksItsRecords`.

**Cost.** In a network that has ever had a loss, each backup to such a file's name fails until it is moved, even after a restore. The new backup is still written, under another name.

**Narrowed.** The fix also refused every backup after a whole restore onto new keys, which `TestABackupOutlivesEveryMachineAndKey` caught in CI. The test is unchanged. If a restore ended the last loss, the counts decide again. So the bug remains if that restore was of an older file.
