# A period dropped a closure that was in force

**What.** That befell a row whose end was before its start or a database's "none", one beside a later row that was over or blank, and one with several intervals of which one had no start. A list whose rows had all ended could not be loaded.

**Found by** a model that tested the released programs from outside.

**Cause.** Starts and ends were only counted, and never paired or compared. The latest row of a thing was taken, even with no reading.

**Fix.** They are paired into intervals. A row with no reading follows no hazard. A list with nothing in force loads as an empty one does.

**Test.** `TestAListLeansToCaution`, `TestNoRowOrColumnIsLostInSilence`.

**Cost.** None.
