# Unfinished rulings exhausted memory

**What.** 55 unfinished bodies of 11 MiB, from any source, took a store to 952 MiB.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** Only a batch's body was counted as it arrived.

**Fix.** Every JSON route's is.

**Test.** `TestUnfinishedBodiesOfAnyRouteAreCounted`.

**Cost.** One more copy of such a body.
