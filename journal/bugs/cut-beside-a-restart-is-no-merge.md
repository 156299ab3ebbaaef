# A short cut beside a restart was no merge

**What.** A link was silent for under five seconds while one receiving store restarted. No merge listed the closure that it held up.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Only a watch's later bulletins were timed, and this store's watch opened during the cut.

**Fix.** A watch that waits over two seconds for its answer opens a merge too.

**Test.** `TestASilenceInWhichAStoreRestartsIsAMerge`.

**Cost.** A partner that is slow to answer a new watch can give one more merge. A cut that ends within two seconds of the watch's opening is still in none.
