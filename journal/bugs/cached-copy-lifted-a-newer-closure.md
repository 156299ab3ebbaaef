# A cache's copy lifted a newer closure

**What.** With `--as-of now`, a copy of two hours before was dated now. An ArcGIS layer's cached rows took the new date of its description, and pages from two moments let a row fall between them.

**Found by** a model, as tester, on the real program.

**Cause.** The fetcher trusted its own `no-cache`, which a CDN ignores, and read neither `Age` nor `Date`.

**Fix.** Such a poll is dated less its age. Each call to a layer has an address that no cache has seen. Rows that are from before the layer's edit all the same keep their own date, and their pages are no whole list.

**Test.** `TestNoPollLiftsWhatTheTrueListHas`, `TestACopysAge` and `TestACachesRowsDoNotTakeALayersNewDate`.

**Cost.** A layer's CDN answers no poll. An aged copy's stamps are wider by twice its age, and the mapping's accuracy.

**Faults of that fix.** A model, as tester, found that a slow clock passed for a cache. A fresh closure was left out as older; where the age rests on `Date`, it is now a doubt. A paged layer never reopened a road; now only an `Age` from before the call shows that its pages were kept. The tests are `TestAPollThatMayHaveAClosureLeavesNoRoadClear` and `TestASlowClockOrAProxyLeavesALayerWhole`. The cost is that a cache with no `Age` can queue a reopened road until the next fresh poll, and that only the second reading guards its pages.
