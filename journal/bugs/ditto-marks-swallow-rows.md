# Two quote marks swallowed the rows between

**What.** Closures between two notes of `"` were not reported.

**Found by** a model acting as a tester, on running programs.

**Cause.** That is valid CSV for one long cell.

**Fix.** A record is wrong if its first line is a whole row, and a later one reads as data.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** A note with a line that reads as a row is refused.
