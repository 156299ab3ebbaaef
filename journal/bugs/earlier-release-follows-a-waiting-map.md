# An earlier release followed a map that waits

**What.** A partner on `46fe55e` stopped importing some partitions while a map waited. Stores on `46fe55e` began such a map at once, and after their upgrade it waited again: default reads lacked confirmed reports.

**Found by** a model acting as a tester.

**Cause.** That release passes over `waits`.

**Fix.** The roster stayed home until its map had begun, for as long as partners on that release were served. The map itself calls its partitions `planned`, so that release refuses it.

**Test.** `TestNoEarlierReleaseCanFollowAMapThatWaits`.

**Cost.** The new binary cannot change the map of stores that are not yet upgraded, and their refusal does not name the cause.
