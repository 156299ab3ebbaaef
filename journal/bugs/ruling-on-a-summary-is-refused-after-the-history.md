# A ruling on what a summary showed was refused once the history had come

**What.** An officer read a fact from a summary, and ruled with its `seen` just after the history had come. The ruling got a 409, though nothing had been reported meanwhile.

**Found by** a model acting as a tester, on real nodes.

**Cause.** The digest of a summary's entries is not that of their records, and the entries could be matched to the records only while the summary stood.

**Fix.** The digest of a fact on a summary carries a hash of what its entries say, to the grain, and the time by which they were made. The ruling is saved if the records give the same hash, and none that counts is later.
The time is needed because a restatement within the grain hashes alike. Keeping the entries at the store was not tried, since the ruling may go to another.

**Test.** `TestARulingOnWhatASummaryShowedIsSavedAfterTheHistory`, `TestAMarkVouchesOnlyForWhatItsSummaryShowed`.

**Cost.** Such a digest is about 55 characters, and its end follows the picture point until that has passed the newest entry's grain. A read of only some of such a fact's inputs reads it twice.
