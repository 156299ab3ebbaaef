# An all-clear's import point passed a twin that was still crossing

**What.** A partner closed `bridge/A7`. While that was still crossing, a store of seven gave `bridge/a7` as clear, with an import point after the closure.

**Found by** the model that wrote [the index of spellings](../spelling-index.md), which listed it as a cost.

**Cause.** A new twin can be bound for any partition, and the store lowered the point only to those of its own.

**Fix.** It lowers the point to one that every partition has reached. Stores learn that in calls which they make anyway: rounds of repair among up to five, and the lease's waves among more. A sweep for each read was rejected, since a read would call every store. So was sending pointers with each partition's points, which needs a new protocol for links, relays and drives.

**Test.** `store` `TestAnAllClearsPointWaitsForATwinThatIsCrossingToAnotherStore`.

**Cost.** With over three stores, the import point of a harmless value in a read of one thing is a second or two older. It is null just after a start, and stands while no replica of some partition is in reach. Each wave and round has about 100 more bytes for each partner.
