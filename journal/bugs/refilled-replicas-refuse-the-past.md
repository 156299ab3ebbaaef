# Refilled replicas refused the past for good

**What.** After disks were replaced, every store refused one merge's changes, since none could tell that time's records from later ones.

**Found by** a model that audited the release. That run was never traced. Another model got the same refusal by importing a whole log on to new disks, and then restoring their checkpoints.

**Cause.** Only its origin knows where in a block each record is, and the seams that stand in for that are lost with the disks that made them.

**Fix.** If as many of the block's records are stamped after that time as came after it, those are the ones, and the answer is exact. Otherwise the replica still refuses, since another may do better. If all refuse, they are asked again to take the earliest stamps, and whatever rests on that is unsure.

**Test.** `TestThePastOutlivesTheDisksThatSawItsRecordsCome`.

**Cost.** Such a read goes through the whole block. Evidence of a guess is still refused.
