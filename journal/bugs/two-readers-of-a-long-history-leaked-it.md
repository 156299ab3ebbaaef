# Two readers of a long history left it in memory

**What.** Two overlapping reads of a fact with 200,000 reports left tens of MiB behind. After ten pairs, 378 MiB of 256 was live, and closures were refused.

**Found by** a model that tested the released program.

**Cause.** A history too large for the cache was dropped as its first reader ended. The second reader then armed a five-minute timer that held it, outside the cache's count.

**Fix.** A history that has left the cache is not kept again by a reader who was waiting for it, and the timer refers to no history.

**Test.** `TestAHistoryThatDoesNotFitIsFreedThoughTwoHaveReadIt`. On real nodes the peak is 184 MiB, and 55 MiB is live afterwards.

**Cost.** None.
