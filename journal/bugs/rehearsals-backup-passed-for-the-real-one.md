# A rehearsal's backup passed for the real one

**What.** `entente backup` at a rehearsal replaced the real backup of that name. Restored into the real network, its all-clear ended a real closure, at the partner too.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A rehearsal refused to write a file for a partner, but wrote backups, and nothing in one tells it from the real network's.

**Fix.** It writes no backup. Nor does `node salvage` read its disk, which a second tester showed to do the same harm.

**Test.** `TestARehearsalLeavesTheRealNetworkAndItsPartnerAlone` and `TestARehearsalsDiskIsNotSalvaged`.

**Cost.** Taking a backup cannot be rehearsed on a copy.
