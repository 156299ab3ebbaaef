# One ruled twin stopped the queue, lists and exports, with more stores than replicas

**What.** With four or more stores, a fact that was ruled harmless beside a twin's hazard made most reads fail with 503, for good.

**Found by** a model acting as a tester.

**Cause.** The query for what a ruling names was never registered, so a store could put it only to itself. Every test of it had one store.

**Fix.** It is registered. So is each of the package's others.

**Test.** `query` `TestRuledTwinsAreReadAtEveryStore`, on five stores.

**Cost.** None.
