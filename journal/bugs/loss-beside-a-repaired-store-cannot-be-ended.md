# A loss beside a repaired store could not be ended

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** One of five stores was dead and repaired, and two lost their disks. No report was taken, and `accept-loss` timed out.

**Cause.** With too few sound stores for a quorum, the lease and the gathering of documents waited for every store of the map.

**Fix.** Both wait for every store that holds a partition (`Poll.Complete`). Any quorum includes a majority of some partition, so a document that all of those lack went with most disks of that partition, which is a loss.

**Tests.** `TestALossBesideARepairedStoreCanBeEnded`.

**Cost.** None.
