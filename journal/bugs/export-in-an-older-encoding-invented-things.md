# An export in an older encoding invented things

**What.** An edited export was saved as windows-1252. Its closure went to a garbled name, and untouched rows became the loader's own reports.

**Found by** a model acting as a tester.

**Cause.** An export's cells are read as they are, and any row that failed its `row_check` was an edit.

**Fix.** Such a row is wrong if it has bytes that are not UTF-8, or the `?` that a spreadsheet writes for a letter it cannot save.

**Test.** `TestEditsOfExports/saved_in_an_older_encoding`.

**Cost.** A row that truly has a `?` must be made an added row, as the error says.
