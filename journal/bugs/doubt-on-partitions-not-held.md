# A disk lost long ago stopped a later map change

**What.** With six stores, one of them dead, draining another never ended. A sixth of writes failed, and so did every list. Each store had once lost its disk, and had refilled.

**Found by** the independent check of operations, at `1eb5fdd`.

**Cause.** A lost disk makes all 256 partitions old, since the store cannot yet know its map. A refill cleared only those that it held. When a later map
brought it another, it counted toward no majority there, and waited for both other replicas.

**Fix.** Once it has refilled its own and met a majority for the documents, a store clears the rest.

That fix had a fault of its own, found in review. A wiped store that had also lost its map held no partition and met "a majority" of no stores, so it cleared
all 256, and a read missed a saved report. It now needs a map first.

The same check found three smaller faults, also fixed:

- A store that had just started judged tokens before it had met the others, and so served a revoked one.
- An evidence bundle was judged under the signing store's policy, which could be older than that of the replica which gave the records.
- An import point that came on a drive was saved a second after the command had ended, and so could be forgotten.
