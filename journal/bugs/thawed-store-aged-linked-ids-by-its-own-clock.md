# A thawed store showed overdue linked ids as clear

**What.** One store of seven was frozen for 13 hours. It then gave a linked road, whose partitions it did not hold, as clear.

**Found by** a model acting as a tester of [the fix for plain ids](thawed-store-aged-facts-by-its-own-clock.md).

**Cause.** Linked ids and twins are judged at the store that was asked. Only a replica's barrier carried the others' time, and the time was also read before the claims were gathered.

**Fix.** Every reply to a query carries the replica's time, which the caller heeds. A gathering reads the time when it ends.

**Test.** `store` `TestAThawedStoreAgesLinkedIDsThatItDoesNotHoldByItsPeersTime`.

**Cost.** Some 20 bytes in each reply between stores.
