# Followers that only waited took every core

**What.** 600 followers with `wait=10`, as open consoles are, took two cores while nothing was written. Most of their polls got a 429, and so did some reads of the queue.

**Found by** a model that tested the released program.

**Cause.** Each follower read all 256 partitions again every 500 ms, in the pool that the queue uses.

**Fix.** A store follows the whole feed once for all who wait, and wakes them when any fact changes or falls due, or when its own read fails. A wait that ends with no news is answered with the freshness of that shared read. A follower who comes back with the cursor that such a wait gave it makes no read at all while nothing has changed. Without that, the 600 still took 0.84 cores. The feed has a pool of its own.

**Test.** `TestFollowersThatWaitDoNotEachLookAndAreAllTold`.

**Cost.** While facts change, each follower still reads for itself every 500 ms. One with an area does so every 2 s anyway, so it hears of a redrawn boundary up to 2 s later.
