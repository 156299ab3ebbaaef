# Asking for records stopped all patches

**What.** After readers asked for the records of 8 things, a new load limit was still awaiting its patch 110 s later.

**Found by** a model acting as a tester, on running networks.

**Cause.** Hastened history outranked every piece, for five minutes.

**Fix.** It ranks below the urgent tier and small patches, and lasts a minute. The limit then counted after 15 s.

**Test.** `TestHastenedHistoryWaitsForTheUrgentTierAndPatches`.

**Cost.** A reader may wait for the urgent tier. Not measured.
