# A restore moved the network to stores that were gone

**Found by.** A model acting as tester, on real processes.

**How it showed.** From an old copy of the folder, a restore put the backup's later maps in force. No store was ready again.

**Cause.** A backup's maps were admitted like any document.

**Fix.** `State.Restore` leaves out addresses, maps that name other stores, and the word that those are settled. Retirements are never left out, so
one that would shut out a running store refuses the restore and says to rekey. A partner still routes by the highest roster, so the operator must sign
maps past that version.

**Test.** `TestARestoreLeavesTheNetworkOnTheStoresThatItHas`.

**Cost.** None.
