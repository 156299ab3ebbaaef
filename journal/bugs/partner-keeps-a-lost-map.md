# A partner called the stores of a lost map

**What.** A network started again from an older folder. Its partner held a later map, called stores that were gone, and imported nothing.

**Found by** a model, by reading.

**Cause.** A partner went by the highest map that was ever settled.

**Fix.** After a loss, a store states which map is in force, and again at each change. Each statement names those that it replaces, so it needs no root key and no counter.

**Test.** `TestAPartnerFollowsANetworkThatStartsAgainOnEarlierStores`, which replaces a test of the documents alone.

**Cost.** A new kind of statement, which a partner on `46fe55e` passes over.
