# A partition that was down from the first start held up every all-clear

**What.** A new network was started without two of seven stores. Harmless values were refused in every partition, though only a few lacked a majority.

**Found by** a model that tested reads beside a dead partition.

**Cause.** An earlier release may have stored a name without its pointer, so no all-clear is given until a backfill has read every partition. A new network could not tell that no such release had run it.

**Fix.** If its first backfill is held up, a store that has never run before signs that. Once most stores of the first map have, reads no longer wait. The backfill is still seen through.

**Still open** (`dead-partition-from-an-upgrade`). After an upgrade, the dead partition may hold a closure of the same thing in another spelling, and nobody in reach can say. Refusing is then the right answer.

**Test.** `TestAPartitionThatIsDownFromTheStartHoldsUpNoOtherRead`.

**Cost.** One small document for each store, only in such a network. If a minority of the first stores had run an earlier release before the rest ever started, a twin in their dead partition is missed until it is back.
