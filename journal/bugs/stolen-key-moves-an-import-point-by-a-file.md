# A stolen key could move an import point by a carried file

**Found by.** A model acting as tester, by reading. Another model then showed it in a test.

**How it showed.** A file whose inventory a stolen key had signed, with a backup's scope and no spans, moved its network's import point past reports that had not come.

**Cause.** A backup's inventory had been allowed to verify under a stolen key, and nothing kept that scope out of a carried file.

**Fix.** The exception holds only for home's own inventory, and a carried file may have none of that scope.

**Test.** `TestAStolenKeyMovesNoImportPointByAFile`.

**Cost.** None.
