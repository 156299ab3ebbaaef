# A move onto an empty disk needed `accept-loss`, though nothing was lost

**Found by** a model that reviewed the tests of release 0.3.0, three of which had been changed to demand it.

**How it showed.** A store was moved offline onto an empty disk, from a folder that had missed a drain or a repair. The partitions that it had shared with dead stores refused reads.

**Cause.** The stores see the same bytes when a store that moved with its disk has saved reports with a silent one, and has then lost that disk ([the story](../copies-and-moves.md#what-cannot-be-known)). Only the operator knows which it is.

**Fix.** A move can say `empty = true` of a store, under the root's signature. Such a store saves nothing until it has refilled. A refill hears more than a minority of the other replicas, so it hears one that the later map has fenced, and learns of that map. It has therefore saved nothing under the earlier one, and nobody waits for the dead.
A move that does not say so still waits, since that is the only safe default.

**Tests.** The three tests that use `inEachMove` in `store` demand again that the move onto an empty disk ends by itself, with no loss. They also run the move that says nothing.

**Cost.** An optional field in the `addresses` document, which never leaves its network.
