# A lost summary takes back a harmless report

**What.** A summary showed a depth of 25 cm, short of a hazard, and ended without its records. The fact went back to an older 5 cm, in no queue. Likewise an "open" whose stated end had passed gave way to an older "open" with none, which was clear.

**Found by** a model acting as a tester, on real processes.

**Cause.** Only warnings, limits, listed restrictions and entries with no value can leave a doubt.

**Fix.** None yet, and none was tried. The comparison that `Holder.warnings` makes could take in every entry that restricts or has an end.

**Test.** `summarysync` `TestALostSummaryTakesBackNoHarmlessReport`.

**Cost.** None.

**Mended since.** See [a lost summary keeps everything](../lost-summaries-keep-everything.md).
