# A backup lacked what had been imported

**Found by.** A model acting as tester, on real processes.

**How it showed.** Through a store that had just thawed, a backup had 0 of 500 imported reports, and verified.

**Cause.** The inventory rested on the read barrier, which covers only home's logs.

**Fix.** A backup lists every log at a majority of each partition's replicas, and takes each span from a store that listed it. An import is saved on a
majority, so the two meet.

**Test.** `TestABackupThroughAStoreThatWasAwayHasWhatWasImported`.

**Cost.** One more listing of each partition, or two with five replicas; not measured. A listing between stores now names its partitions.
