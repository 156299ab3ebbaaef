# The scenario of rival maps never began its rival

**What.** The mutation `no-rivals` went unnoticed, which failed CI.

**Found by** the mutation check, and traced by a model.

**Cause.** A store that is cut off no longer begins a map, so the higher map never came into force during the cut. The read that should be refused was refused for want of a lease. The first guess blamed the lease alone, and its added check failed on the unbroken product too.

**Fix.** The scenario supplies the word that the higher map has begun, and demands that the stores are under that map and not ready.

**Test.** `TestAMapCopiesWhatWasSavedUnderItsRival`, which fails under the mutation again.

**Cost.** None.
