# A repaired network stopped at the next failure

**Found by** a model that tested release 0.3.0 as real processes.

**How it showed.** Two of five stores died and were repaired. When a third stopped, every partition had its majority, and no write got a time.

**Cause.** The time's committee was sized and chosen from all the stores of the map, so it still needed three of five.

**Fix.** It comes from the stores that hold partitions. A repair so begins a new era while the old one can still be read.

**Tests.** `TestARepairedNetworkBearsTheNextFailure`.

**Cost.** A committee of three bears one faulty clock, where five bore two.
