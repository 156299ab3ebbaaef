# A relayed import point stood still with no alarm

**What.** A relay had used up a member's quota, or did not carry one of its kinds. That member's inventories kept coming, its import point stood still, and only the relay had an alarm, if anyone did.

**Found by** a model that tested the released program.

**Cause.** The alarm for a relayed member looked only at inventories that gave no point.

**Fix.** `import_stalled` is raised when a partition has waited 30 s for what an inventory listed, no relay offers it, and no long wait for that origin has got shorter meanwhile. A pause at either end raises none.

**Test.** `TestAMemberWhoseReportsDoNotComeIsNotNamedAsRelayed`.

**Cost.** A relay that gets nothing of one origin for 30 s, because it is busy with others, now raises the alarm beyond it too.
