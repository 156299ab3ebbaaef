# After one store's restart, another gave all-clears beside closed twins

**What.** With six stores, a restart of one left another showing `bridge/A2` as clear long after a partner's `bridge/a2 closed` had crossed: 17 of 740 bridges in one run.

**Found by** a model acting as a tester. `46fe55e` has it too.

**Cause.** A store looks once for an odd name's plain form, and then trusts each replica to report it if it comes. A replica that had just started, or had yet to
hear of the odd name, did not know to, and the caller's bookmark went past.

**Fix.** The caller sends a sum of the names that it watches for in each partition. A replica whose own sum differs returns every new key, and the caller picks.

**Test.** `TestAReplicaThatHasJustStartedHidesNoTwin`.

**Cost.** Where odd names are in use, a replica that has just started sends all its keys once to each store that asks it in its first moments.
