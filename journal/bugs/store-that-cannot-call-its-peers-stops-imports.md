# A store that could not call its peers stopped imports

**Found by** a model acting as tester, on real processes.

**How it showed.** They could call it, so they left it its partitions. A third of the closures had not crossed after ten minutes.

**Cause.** It saw no majority and watched nothing, and only a store that watched something ever stood aside.

**Fix.** A store also stands aside once it has led a partition for 30 s that it cannot store.

**Test.** `store` `TestImportsLeaveAStoreThatCannotCallItsPeers`.

**Cost.** Those partitions wait 30 s.
