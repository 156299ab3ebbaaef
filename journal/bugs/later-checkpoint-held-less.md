# A later checkpoint could hold less

**Seen.** Only by reading. At a cut, two stores can note one partition at once. Each reads the ranges, and then the time. If the first to read was the last to be timed,
its checkpoint stood until the partition next changed, and the past lacked a report that had been shown. Likewise a store that lacked a document could note a policy that the noted documents do not give, and the past was refused until the next document.

**Mend.** Checkpoints within a call's timeout of each other count together. An entry is saved whenever the policy differs from the last one's.

**Test.** `TestASlowStoresCheckpointHidesNoRecordOfAnothers`. The second has none.
