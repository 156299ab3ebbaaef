# One partition with no majority stopped every relayed import point

**What.** Beyond a relay, the points of all of a network's partitions stood still while any one had no majority. Over a direct link the others went on.

**Found by** a model, by reading.

**Cause.** A relayed point is the time of an inventory, which needed every partition.

**Fix.** The inventory lists a span that no store can hold for each partition that it cannot speak for. An importer takes no point or summary from it for those. A reader that does not know the span would wait for it, and so claim nothing.

**Test.** `TestRelayedPointsGoOnBesideAPartitionWithNoMajority`.

**Cost.** A span has a new meaning on links. It is used only once every member has upgraded from `46fe55e`, which would keep it as a goal for good.
