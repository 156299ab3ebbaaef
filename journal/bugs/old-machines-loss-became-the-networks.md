# A loss that old machines declared became the network's

**Found by** a model acting as a tester, and shown again on the real programs.

**How it showed.** Three stores were moved with their disks, and the old machines booted again. The network paged `data_lost` and refused default reads, though every disk was whole.

**Cause.** The old machines declared a loss, as their disks were empty, or as the partner handed them newer reports. That document spread like any other: through a gateway that had stayed,
a store that had stayed, the hand-over, or the operator's folder after `sync --url`.

**Fix.** A loss does not say where it was declared, so each way is closed. After a move, gateways pass on no loss, nor does a machine at a former address. A folder takes none from a machine that lacks one of its moves.
A store with an open loss takes a peer's documents before it gives its own, and so hears of its move first.

**Test.** `TestALossOfOldMachinesIsNotTheNetworks`, `TestAStoreThatStayedTakesNoLossFromOldMachines`, `TestAFolderTakesNoLossFromAMachineThatHasNotHeardOfAMove`.

**Cost.** After any move, a gateway's memory no longer reopens a loss that a rollback of every store has erased. Stores that are moved from snapshots do not learn of a later loss at the old site.
Both are cases of `unwitnessed-rollback`. While a loss is open, each exchange between stores takes one more call.
