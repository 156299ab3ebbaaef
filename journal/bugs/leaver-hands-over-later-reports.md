# A leaver handed over reports that it had saved after leaving

**What.** A network of five stores left with two down: all that it saved until they were back crossed to its former partner. So did later reports after a restore, and they opened a closed bridge there. After `accept-loss` it handed over nothing, and the link never closed.

**Found by** a model, testing the fix of [the last reports](leavers-last-reports.md) on the real programs.

**Cause.** The last inventory needed a majority of every partition, and was tried again until it had one, however late. A block with no positions is served whole, beyond the span asked for. The stream waited for records that were gone.

**Fix.** The store that takes the inventory keeps checking that it has the network's documents, so it knows a time at which the network had not yet left. It lists what it can within five seconds of that, with or without majorities, and never again.
A block that reaches beyond the list is left out, and so is what has been lost. The inventory itself, which gives an import point, is sent only if nothing is missing.

**Since then.** [Every store lists for itself](leaver-that-was-down.md). Bounding by each report's stamp was weighed and not built: the leaving has no time on the network's clock, and taking one needs a majority too.

**Test.** `TestALeaverWithTwoStoresDownHandsOverNothingLater`, `TestALeaverThatHasLostItsDisksHandsOverNothingLater`.

**Cost.** One store of a network that has partners keeps its lease on the documents renewed, even when idle. What is left out needs a drive.
