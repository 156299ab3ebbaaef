# A network that had once moved took no report after a loss

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A network moved with its disks, and later lost them in place. It refused reports and reads, even after a restore, until a takeover.

**Cause.** The memo that a store has run at its new address was only on the lost disks.

**Fix.** A moved store keeps those memos in its folder's file `maps`.

**Test.** `TestOnlyALossBeforeAStoreHasRunWhereItLastCameIsARebuilding`.

**Cost.** After a move with no takeover, a store whose folder is read-only raises an alarm until it is given a synced folder.
