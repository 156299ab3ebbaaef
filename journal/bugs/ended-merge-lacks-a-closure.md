# Every merge had ended, and none had the closure

**What.** About once in thirty runs of the tutorial, the last merge had ended and its changes lacked the closure that was made in the cut.

**Found by** a failing test, and traced by a model.

**Cause.** The cut overtook the merge of the networks' first meeting, which was ended at once. The cut's own merge is listed only when its reports come again, a second or two after the heal. In between, a reader found only the first, ended. A loop of such cuts on crowded cores showed that in 2 of 4 runs, each time in its first round. The old failure's records are gone, so that it had this cause is inferred.

**Fix.** A merge that a cut overtakes ends once the point has stood for five seconds. If the link is back before then, its end and the next beginning are saved together.

**Test.** `TestNoReaderFindsAllMergesEndedBeforeACutsBacklog`.

**Cost.** Such a merge is shown as going on for five seconds of its cut.
