# A network of one store could not call off two that were never installed

**Found by** a model acting as tester, on real processes, before the change that caused it was released.

**How it showed.** `node drain` said that it would leave one store for three replicas, and every later map waited for ever.

**Cause.** It compared the new map's replicas with those of the latest, which had never begun.

**Fix.** It also allows as few as the map in force has. With `--offline` it cannot know which that is, and refuses as before.

**Test.** `cmd/entente` `TestANetworkOfOneStoreCallsOffThoseThatWereNeverInstalled`.

**Cost.** If the new stores start just as they are drained, they hand their partitions back.
