# A value under a merged cell opened a bridge

**What.** One merged cell showed three bridges as closed, and two were imported as open.

**Found by** a model acting as a tester, on running programs.

**Cause.** Merged ranges were looked for only if a cell was empty.

**Fix.** A covered cell is always the first cell of its range.

**Test.** `TestAWorkbookIsReadAsItIsSeen`.

**Cost.** None known.
