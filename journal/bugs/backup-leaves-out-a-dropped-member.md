# A backup left out a dropped member's reports

**Found by.** A model acting as tester, on real processes.

**How it showed.** After `treaty sign --without`, `backup` and `verify` succeeded, and the restore brought back 0 of that member's 200 reports.

**Cause.** `writeArchive` asked whether the origin withholds from the partner, and a backup's partner is the empty name, which is in no treaty.

**Fix.** `mayCarry` lets a backup have everything.

**Test.** `TestADroppedMembersReportsAreBackedUpAndItIsCarriedNobodyElses`, and the seeded `TestABackupRestoresEverythingAfterAnyOperatorsSteps`.

**Cost.** None.
