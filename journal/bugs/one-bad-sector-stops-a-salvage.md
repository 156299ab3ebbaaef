# One bad sector stopped a salvage

**Found by.** A model acting as tester, on real processes.

**How it showed.** With a read error in one small file, `node salvage` wrote none of 15,005 reports.

**Cause.** It opened the disk as a store does, which fails on a read error.

**Fix.** It reads again by sectors, and takes one that fails as zeros, which the checksums then show as damage. `restore` and `carry import` read
their files in the same way.

**Test.** `TestSalvageGoesOnPastASectorThatCannotBeRead`.

**Cost.** None.
