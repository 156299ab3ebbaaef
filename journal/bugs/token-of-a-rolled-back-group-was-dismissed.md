# A device's token did not show the rollback of one group of stores

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** Three of six stores were put back to a snapshot. 24 of 40 closed bridges read as open, and health said OK.

**Cause.** The token was dropped once any store recalled its moment, though that store held none of the partitions. Nobody outside the group kept marks of it.

**Fix.** Each of the signer's partitions is judged by its own replicas, and two stores outside them keep each store's marks. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestStoresOutsideAGroupShowItsRollback` and `TestADeviceShowsTheRollbackOfAGroup`; `sim` `TestARollbackOfAWholeGroupIsNotHidden`.

**Cost.** Up to two more comparisons, of no partition, in each round of repair.
