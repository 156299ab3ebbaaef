# A gateway outlived every store that it knew

**What.** After a gateway restarted, its link never came up, and nothing crossed (P2).

**Found by** the simulation, in one seed of 160, which happened to replace all three of a network's first stores.
`TestGatewayRestartsAfterEveryStoreWasReplaced` now holds the case.

**Cause.** A gateway keeps documents in memory, starts from those in its folder, and does not link until a store has brought it up to
date. Its folder named only stores that were gone. The new ones knew the gateway, but sent it documents only when there were new ones.

**Fix.** About every four seconds, some store compares documents with each gateway.
