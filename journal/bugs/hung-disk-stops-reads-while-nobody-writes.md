# A hung disk stopped reads while nobody wrote

**Found by** a model acting as tester, on real processes.

**How it showed.** 4 of 40 reads at a healthy store never ended.

**Cause.** Only a stuck write made a disk failing, and a peer was given up only when its pings stopped.

**Fix.** Every call to the disk is timed. Once a read has taken 4 s or a write 10 s, the store raises `disk_hangs` and leaves all reads to other replicas, even stale ones and those that it had begun.

**Test.** `store` `TestReadsGoOnPastADiskThatHangsWhileNobodyWrites`.

**Cost.** A goroutine for each query and a lock for each disk call; not measured.
