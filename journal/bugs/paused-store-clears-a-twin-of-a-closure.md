# The queue and exports missed a twin that had just been saved

**What.** At a store that had been paused for 6 s, 10 of 10 bridges were clear in an export that had each closed twin, and missing from the queue.

**Found by** a model acting as a tester, on running networks.

**Cause.** The doubts were worked out before the barrier of the read itself.

**Fix.** As for [the woken store](woken-store-gives-an-all-clear-beside-a-closed-twin.md).

**Test.** As there.

**Cost.** As there.
