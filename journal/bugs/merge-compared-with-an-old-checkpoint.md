# A merge was compared with an old checkpoint

**Symptom.** A partner closed a road, the link was cut, and the partner opened the road. The merge's changes lacked `cleared`.

**Cause.** Checkpoints thin out to one in ten minutes, and the comparison took the last before the cut for exact. A cut forces one, but only
if every partition has a majority and the link stays down meanwhile. A stall forces none.

**Fix.** Forcing checkpoints in more places cannot help a partition that is itself down. So the comparison allows for the records of the next checkpoint
that were saved before the cut, by their stamps. It tries [the subsets of them that may have come](../checkpoints.md#a-cut-with-no-checkpoint), and lists each fact's gravest change.
The price is that a road which was closed and opened again in those minutes can be listed as `cleared`.

**Test.** `TestAMergeListsTheLiftingOfAClosureThatHadNoCheckpoint`. Its three cases with a partition down failed before.
