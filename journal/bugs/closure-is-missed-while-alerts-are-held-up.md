# The console missed a closure while it waited for its first cursor

**What.** If the tab's store hung as Follow was pressed, a hazard that began before the first answer was never listed.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The tab had no cursor until then, and asked only for what came later.

**Fix.** If the first call fails, or no cursor comes within three seconds, the tab reads the feed from its beginning. What was reported since the press is news, and other hazards are listed below as perhaps old.

**Test.** `TestAClosureIsListedThoughNoStoreAnswersAsATabBeginsToFollow`.

**Cost.** After such a start the list also has hazards that already stood. Within the three seconds, following begins when the store answers.
