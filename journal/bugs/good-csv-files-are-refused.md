# Good CSV files were refused

**What.** A single row that ended with a separator; such rows with `0,120` in them; and a title with a number over a column of numbers.

**Found by** a model acting as a tester, on running programs.

**Cause.** The guards against split cells and rows above the header were wider than the doubt.

**Fix.** Only commas split numbers, and no thousands start with 0. One row is enough if a split would show: the last attribute is not free text, and no two cells could be one number. A line with too few cells and a wrong one is a title.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** What can be read in two ways is still refused: rows that all end with a comma and all have a pair like `4,200`, where the message says what to do; and such a title that is padded to the header's width.
