# An export by authority showed home-only reports

**Found by** a model acting as tester, on real processes.

**How it showed.** The export for an authority that had only reported home-only listed the things that it had reported on.

**Cause.** The filter was applied to the row as home sees it, and the file had another row.

**Fix.** It is applied to the row that the file has.

**Test.** `query` `TestAnExportIsFilteredAsItsReaderSeesIt`.

**Cost.** Each fact with a home-only input is judged again, even if it fails the filter at home; not measured.
