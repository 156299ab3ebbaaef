# A stray comma in the first row was misread

**What.** `north,1,200,` was saved as 1 customer out.

**Found by** a model acting as a tester, on running programs.

**Cause.** The first row set the usual length, and nothing checked that the others had it.

**Fix.** Rows may be longer than the header only if two or more are, none is shorter, and not all could hold a split number.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** Some good files were refused, which [a later fix](good-csv-files-are-refused.md) narrowed.
