# A list that failed for its time still opened a row

**What.** A list had the time of a colleague's, and would have lifted one of its closures, so the import failed. It had opened another shelter all the same, by a row with a later time of its own.

**Found by** the random runs of lists, in 1 of 2,000 new seeds.

**Cause.** A row with a later time was in no doubt, whatever became of its file.

**Fix.** In a list that is to fail, it is held back like any other.

**Test.** In `TestNoMishapDropsAClosure`, "a list that fails for its time opens nothing".
