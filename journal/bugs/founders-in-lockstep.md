# Three founders, and no era

**What.** With all three stores up, a network never got a time again. It could stamp no write, and its imports stopped (P2).

**Found by** the simulation: seed 22469 at commit `f832adb`, one in 2,250. The same seed passed on the next commit, which
happened to fix another failure to converge. Its log showed that this was a different fault, hidden by the new timing.

**Cause.** Stores take turns to found an era, but only for the first attempt. Once all three were past their turn, each tried
again every 70 ms. A member that joins one new era refuses others for 300 ms, so the three promises were split among the
founders, and expired in the same rhythm. The log had some 29,000 failed attempts in ten minutes.

**Fix.** After a failure a founder waits its turn again, and a random part of 300 ms more.
`TestFailedFoundersLeaveEachOtherRoom` holds that, and the failing seed passes with this change alone.
