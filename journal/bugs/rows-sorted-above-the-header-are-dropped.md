# Rows above the header were dropped

**What.** A list was sorted with its header, and the closures above it vanished with no note.

**Found by** a model acting as a tester, on running programs.

**Cause.** Whatever stood above the header was a title.

**Fix.** A row there is wrong if it reads as data: two of the wanted cells are filled, and some value fits its column, or none fails to.

**Test.** `TestNoRowIsLostOrMisread`.

**Cost.** Where every attribute is text, a title of two cells is refused too, unless its first ends in a colon.
