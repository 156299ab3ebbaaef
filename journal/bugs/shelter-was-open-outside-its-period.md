# A shelter was open outside its period

**What.** One that had closed six hours before, and one that would open in ten, were both clear.

**Found by** a model that tested the released programs from outside.

**Cause.** A row was in force if it could be so in any zone, which is cautious only for a warning.

**Fix.** What reassures holds only within an interval, in the mapping's zone, and falls due at its end.

**Test.** `TestAListLeansToCaution`.

**Cost.** Such rows are reported once more after the upgrade, with their ends. The importer keeps each row's period in memory.
