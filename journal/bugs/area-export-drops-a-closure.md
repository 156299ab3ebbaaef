# An area's export dropped a closure

**Found by** a model acting as tester, on real processes.

**How it showed.** A closed road was in the whole export, and not in that of a box round it, since a home-only report placed it elsewhere.

**Cause.** The filter was applied to the row as home sees it, and the file had another row.

**Fix.** It is applied to the row that the file has.

**Test.** `query` `TestAnExportIsFilteredAsItsReaderSeesIt`.

**Cost.** Each fact with a home-only input is judged again, even if it fails the filter at home; not measured.
