# A hung disk stopped a healthy store's lists for ever

**Found by** a model acting as tester, on real processes.

**How it showed.** After a restart, a healthy store never answered a list, while `/readyz` said 200.

**Cause.** Its speller made a stale query, which a failing store still ran, and every list waited for that.

**Fix.** Every call to the disk is timed. Once a read has taken 4 s or a write 10 s, the store raises `disk_hangs` and leaves all reads to other replicas, even stale ones and those that it had begun.

**Test.** `store` `TestReadsGoOnPastADiskThatHangsWhileNobodyWrites`.

**Cost.** As for [reads while nobody writes](hung-disk-stops-reads-while-nobody-writes.md).
