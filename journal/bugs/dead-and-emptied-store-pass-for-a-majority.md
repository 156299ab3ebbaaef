# A dead store and an emptied one passed for a majority

**Found by** a model acting as tester, on real processes.

**How it showed.** No read or write worked, yet `/readyz` said 200, `no_majority` was silent, and `node replace` published a map that could never settle.

**Cause.** Only stores that did not answer were counted as out.

**Fix.** So are those that say that they count toward no majority. A command that changes the map refuses while that alarm is raised, and a store is not ready if none of its partitions has a majority.

**Test.** `store` `TestAnEmptiedStoreBesideADeadOneIsNoMajority`.

**Cost.** None.
