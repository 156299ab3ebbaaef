# A cache's copy lifted a newer closure

**What.** With `--as-of now`, a copy of two hours before was dated now. An ArcGIS layer's cached rows took the new date of its description, and pages from two moments let a row fall between them.

**Found by** a model, as tester, on the real program.

**Cause.** The fetcher trusted its own `no-cache`, which a CDN ignores, and read neither `Age` nor `Date`.

**Fix.** Such a poll is dated less its age. Each call to a layer has an address that no cache has seen. Rows that are from before the layer's edit all the same keep their own date, and their pages are no whole list.

**Test.** `TestNoPollLiftsWhatTheTrueListHas`, `TestACopysAge` and `TestACachesRowsDoNotTakeALayersNewDate`.

**Cost.** A layer's CDN answers no poll. An aged copy's stamps are wider by twice its age, and the mapping's accuracy.
