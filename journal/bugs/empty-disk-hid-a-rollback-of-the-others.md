# The token of an emptied store hid the others' rollback

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** Two stores came back on snapshots and the third on an empty disk. All 40 closed bridges read as open.

**Cause.** A token was dropped if its signer had a new disk, or had left the map.

**Fix.** A loss is then suspected in each partition of which no replica recalls the moment, and most have disks that are older than it. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestTheTokenOfAnEmptiedStoreShowsARollbackOfTheOthers`.

**Cost.** None.
