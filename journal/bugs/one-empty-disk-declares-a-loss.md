# One empty disk of three declared a loss

**Found by** a model acting as tester, on real processes.

**How it showed.** A network had grown from one store to three. The first started on an empty disk before the others, declared a loss, and called a report saved by itself.

**Cause.** Its folder had only the first map, in which there is nobody else to ask.

**Fix.** A store that has lost its documents, and is alone in the map of its folder, raises `data_lost` and waits. A peer that calls brings the true map; a restore or `accept-loss` vouches for the folder's. Operators get stale reads meanwhile. A wait of some minutes was rejected, since the others can always be later.

**Test.** `store` `TestAnEmptyDiskDoesNotTakeItsFirstMapForTheNetwork`, `TestAnEmptiedNetworkOfOneStoreWaitsForItsOperator`.

**Cost.** A network that really has one store takes no writes after the loss of its disk, until its operator ends the loss.
