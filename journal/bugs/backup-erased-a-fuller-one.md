# A backup erased the only copy of lost reports

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A sector of a sole store went bad while it ran. The loss was accepted, and reports went on. The nightly backup then replaced the one that had the 17 lost reports.

**Cause.** Two backups were compared by their counts of records for each life of a store. A loss in a running store begins no life, so later reports made up the count.

**Fix.** If the network has had a loss, the command also has it check the earlier file's signed inventory, which is exact. That goes as a part of a restore which has no block and can end no loss.
Counting gaps in the label was weighed and not built: it would also refuse for records that neither file has, and no restore would end that.

**Test.** `TestABackupIsKeptWhileTheNetworkLacksItsRecords`.

**Left.** `damaged-backup-is-replaced`: the counts alone decide if the earlier file's inventory is damaged or cut off.

**Cost.** After any loss, each backup reads the file that it replaces. The Go client gains `Lacks`. No format changed.
