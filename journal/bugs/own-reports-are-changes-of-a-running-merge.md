# A running merge listed home's own reports as its changes

**What.** While a merge went on, its changes listed roads on which only home had reported. Some were listed as cleared just as home closed them.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The picture without the merge was rebuilt from the logs, and compared with the live picture of a later moment.

**Fix.** A comparison has a name. Each store notes a partition's records when that name first needs them, also for linked ids, and both pictures are rebuilt from those. Both ask the first live replica for a linked id.

**Test.** `TestOwnReportsAreNoChangeOfAMergeThatGoesOn`.

**Cost.** A running merge's comparison rebuilds two pictures, as an ended one's does. While a summary stands, only the live picture has its facts, so that is still used, except for a thing that is linked, has a twin, or is reported on meanwhile. Those show a summary's changes only once its records have come.
