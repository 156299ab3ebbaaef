# A sole store's old machine handed over reports without their revocation

**What.** The only store was moved. Its old machine came back, took a report, and revoked its source. Once told, it logged that all was handed over. The report had its weight in the network, and the token worked.
With three stores the revocation came.

**Found by** a model, on the real programs.

**Cause.** Documents were left to gossip, and a store does not gossip with its own name.

**Fix.** A machine that has left exchanges documents with a majority of the stores before it sends a block, or says that it has handed over.

**Test.** `TestASoleStoresOldMachineHandsOverItsRevocations`.

**Cost.** One exchange with each store.
