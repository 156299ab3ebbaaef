# Adding three stores stopped the network

**Found by** a model acting as tester, on real processes.

**How it showed.** Until the new machines were installed, half of all writes and every list failed. A rival map that named dead stores did the same.

**Cause.** A map was in force as soon as the last had settled.

**Fix.** [A map waits until its stores can serve it](../maps-that-wait.md).

**Test.** `store` `TestAMapWaitsForItsStores`, `TestARivalMapOfDeadStoresStopsNothing`; `charter` `TestMapsTakeTurns`.

**Cost.** A new field in maps, and so format 3 of the directory. New stores are not ready until enough of them run.
