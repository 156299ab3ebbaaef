# A store that was dropping a partition looked like a lost disk

**What.** One store's disk was rolled back while a guest store was being drained. The network raised `data_lost` for 17 partitions, named a second store whose
disk was sound, and refused writes and reads on them until an operator should act. Nothing had been lost.

**Found by** `entente drill --faults --workload field --scale 0.005 --step 1h --seed 9112`, on a machine with six times the work that it had cores for. The storm stood still.
The second store had logged no damage, and only one thing makes a few partitions old in silence.

**Cause.** A store makes its strays old while it deletes them. If the next map came meanwhile it left them old, in case it had acknowledged something under that map and then
deleted it. An old store counts as a lost disk, so one real fault made two.

**Fix.** The drop begins only if the map is unchanged, and until it ends the partition can become neither whole nor a witness. The store has then acknowledged nothing,
so it comes out like any new replica. A write that began under another map is refused, since a whole drop could have passed during it.
`TestAStrayThatIsBeingDroppedIsNoSecondLostDisk` gave the same alarm before. A crash in the middle of a drop [was mended later](crash-in-a-drop-looked-like-a-lost-disk.md).
