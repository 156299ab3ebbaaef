# Second edit of an export is ignored

**Found by** a model acting as tester, on real processes.

**How it showed.** A second edit to closed was unchanged after a crew's open, and a mistaken edit stood after its cell was put back.

**Cause.** Edits were never restated, and a row that was put back was an old repeat.

**Fix.** Edits are restated like rows. A row that is put back withdraws a less cautious edit, and otherwise fails the import.

**Test.** `TestEditsOfExports` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
