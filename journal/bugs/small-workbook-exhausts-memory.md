# A small workbook exhausted memory

**What.** 5,000 rows in 84 KB, each with an empty cell in column XFD, passed 1,500 MiB.

**Found by** a model acting as a tester, on running programs.

**Cause.** To tell a cell's style or value, excelize loads the sheet and fills each row out to its last cell.

**Fix.** Those are read from the sheet's XML, for the wanted columns. The library only streams the text.

**Test.** `TestAWorkbookCostsNoMoreThanItsCells`.

**Cost.** A dry run of 100,000 rows of six cells took 22 s and 248 MB, against 25 s and 623 MB before: one run each, on a busy machine. A sheet whose rows or cells are stored out of order is refused.
