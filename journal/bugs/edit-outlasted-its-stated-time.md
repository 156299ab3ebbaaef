# An edit was taken to be newer than its `--as-of`

**What.** A sheet's 40 t, loaded as of five hours ago, outweighed a crew's 5 t of one hour ago. In the network's own export it did so in no queue.

**Found by** a model that tested the importer on the real programs.

**Cause.** A stamp that began at the export, or had no beginning, ended at its arrival.

**Fix.** The batch gives a steady clock's readings, from which the store takes an upper bound alone. They allow for the difference of the two clocks.

**Test.** `TestNoSheetHidesAStricterLimit`, "a stated time".

**Cost.** The bound is late by 2% of the edit's age.
