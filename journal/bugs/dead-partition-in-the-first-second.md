# A partition that dies in a network's first second holds up reads elsewhere

**What.** `TestAPartitionWithNoMajorityHoldsUpNoOtherCallOrRepair` failed about one run in sixteen. Reads of healthy partitions were refused, since "names that are spelt alike could not be indexed".

**Found by** the project's own test, and traced by a model.

**Cause.** A store cannot tell a new network from one that an earlier release filled, so it needs one backfill of spellings, which reads every partition. That ended 0.38 to 0.48 s after the start. The test saves past the API, whose first write waits for it, and in 2 runs of 32 it killed its two stores first.

**Fix.** Not mended. The refusal is right after an upgrade, where the dead partition may hold a closed twin. Marking a provisioned disk as indexed was rejected, since stores that join an old network are provisioned too. The test now waits for the backfill, as a client does, and is otherwise unchanged.

**Test.** `TestAPartitionThatIsDownFromTheStartHoldsUpNoOtherRead`, expected to fail.

**Cost.** None.
