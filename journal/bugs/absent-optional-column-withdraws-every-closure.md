# Absent optional column withdraws every closure

**Found by** a model acting as tester, on real processes.

**How it showed.** A publisher renamed an optional column, and all 30 closures were withdrawn with no word of it.

**Cause.** An absent column was read as blank cells.

**Fix.** A snapshot that would so withdraw a warning is refused, and the column is named.

**Test.** `TestFeedsAmongOtherWitnesses/column` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
