# An emptied store confirmed an old disk

**Found by** a model acting as a tester, on the real program.

**How it showed.** One store went back to a snapshot, and the only other that had 20 closures returned with an empty disk. All 20 bridges were clear, with no label.

**Cause.** Catching up with a peer confirmed a replica, though that peer had lost all that it knew. An emptied store also ended the suspicion that had been raised for want of it.

**Fix.** An emptied replica confirms nobody. If its refill needs an unconfirmed source, it suspects a loss before it counts again. A copy for a new map takes it for silent, and it ends no suspicion that is older than its refill.

**Test.** `TestAnEmptiedStoreVouchesForNoOldDisk`.

**Cost.** The same bytes come of a restart beside a failed disk, as when a power cut takes one. Such a network now pages, and shows nothing as clear until `accept-loss`. A store's notes, a suspicion and the call that compares replicas each have new fields.
