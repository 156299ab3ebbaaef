# A list gave a new twin as clear

**What.** With no fault, lists, exports and the feed gave about 200 of 300 roads as clear beside their closed twins.

**Found by** a model that tested the released program.

**Cause.** A list brought the mirror up to a cut, and then read rows that were newer than the cut.

**Fix.** A replica holds its rows first, asks after the twins of the new odd names, and only then brings the mirror up to date. Retrying until no twin is new would not end during a merge, and withholding `clear` from new rows would give the feed rows that it never corrects.

**Test.** `TestATwinThatComesDuringAnExportIsNotClear`.

**Cost.** One more round of calls for a list that finds new rows under odd names. Its time was not measured. The feed can send a linked row twice while writes go on.
