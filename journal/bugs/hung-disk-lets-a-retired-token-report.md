# A store with a hung disk took a retired token

**Found by** a model acting as tester, on real processes.

**How it showed.** 20 s after a confirmed retirement, that store still saved the token's all-clear on its two healthy peers.

**Cause.** The board saved a document before it obeyed it, under one lock. So the store learnt nothing, and went on serving.

**Fix.** The board obeys first, and saves aside. [A store acts only within a lease on a majority's documents](../leases.md).

**Test.** `store` `TestARetiredTokenSavesNothingAtAStoreThatWasNotTold`.

**Cost.** See the lease.
