# A row was taken for a remark

**What.** `A;closed;0;;Reason: flooded` in a file of commas was passed over.

**Found by** a model acting as a tester, on running programs.

**Cause.** Any line of one cell with a colon or a leading `#` was a remark.

**Fix.** It is none if it reads as data under any separator.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** None known.
