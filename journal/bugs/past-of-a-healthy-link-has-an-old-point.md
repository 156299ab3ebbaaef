# The past of a healthy link had an old import point

**What.** An export of an earlier time gave the point of the last merge's end beside later rows, and the console tagged a quiet thing's past as stale.

**Found by** a model that audited the release.

**Cause.** A partition that does not change notes no points.

**Fix.** Outside a merge, the journal's partition was at most a minute behind. A quiet partition is given that point too, if its next checkpoint or its present bears it out, and all that came to it in between was saved later.

**Test.** `TestThePastOfAHealthyLinkHasARecentImportPoint`.

**Cost.** A read of the past also reads the list of merges, and up to a thousand records of each partition. The point is about 70 s older than the one that was shown then.
