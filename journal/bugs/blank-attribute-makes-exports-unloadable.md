# A blank attribute made exports unloadable

**What.** After a report whose attribute was a space, the importer refused untouched exports.

**Found by** a model acting as tester, on the real programs.

**Cause.** The store respelt the space as an empty name, which no report may have.

**Fix.** Such a name is saved as it was sent. The importer passes over an untouched row that has the empty name, and counts it.

**Test.** `TestAnExportWithABlankAttributeCanBeLoaded` in `internal/tool/fileimport`.

**Cost.** None.
