# After a restore, today's list lost to one that a partner handed back

**What.** Every disk was lost, and a backup restored. Today's list closed a shelter. The partner then handed back yesterday's lists, and it was settled as open.

**Found by** a model acting as a tester.

**Cause.** An own feed is ordered by revisions, and today's was counted from the backup's.

**Fix.** A listing replaces none of a later era, which its import cannot have seen. Both stand until the next list, and their stamps decide.

**Test.** `internal/verdict/testdata/lists.txt`.
