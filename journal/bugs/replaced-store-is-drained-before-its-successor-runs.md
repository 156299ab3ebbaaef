# A replaced store was drained before its successor had run

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** A second after `node replace`, the map was settled and the healthy old store was `drained`, though the new one had never started. One more failure stopped all writes.

**Cause.** A map began and settled without any store that did not answer, and the two stores that stayed were a majority of both maps.

**Fix.** A map begins only when each store that it adds answers.
An added store that falls silent while it copies keeps the map unsettled. An unsettled map holds up both the next map and self-repair, so that wait ends when a later map drains the store, or after `repair_after` if there is a store to spare.
An older store that is down is passed over as before, and health pages for it. Waiting for that too was tried and undone: the simulation demands that a drain finish beside a dead store.

**Tests.** The first three in `store/remap_wait_test.go`.

**Cost.** Whatever else a map brings, such as a new gateway, waits with it.
