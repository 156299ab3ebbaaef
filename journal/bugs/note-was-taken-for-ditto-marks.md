# A note of several lines was taken for ditto marks

**What.** A valid CSV file was refused if a quoted note began with a line end and had a comma, or an address of several lines ended with a comma.

**Found by** a model that tested the importer's fixes before their release.

**Cause.** One end of a cell was enough to suspect a ditto mark.

**Fix.** With only one such end, the lines must also be about as wide as rows, and not be prose, which has a space after each separator.

**Test.** `TestNoRowOrColumnIsLostInSilence`.

**Cost.** A cell that has both ends, or begins with a separator, is still refused. An invalid row between one ditto mark and another stray quote is missed if it has a space after each separator, or is very short.
