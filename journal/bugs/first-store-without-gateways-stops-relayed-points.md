# A first store with no gateway stopped relayed import points

**Found by** a model acting as tester, on real processes.

**How it showed.** Records still came, and `as_of` of the relayed network stood still.

**Cause.** Every question about another network went through the first store that answered pings, with or without a link.

**Fix.** It goes through the first with the best link.

**Test.** `store` `TestRelayedPointsPassOverAStoreWithNoGateway`.

**Cost.** None.
