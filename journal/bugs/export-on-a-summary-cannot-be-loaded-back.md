# Export on a summary cannot be loaded back

**Found by** a model acting as tester, on real processes.

**How it showed.** Every row of an export made in mid-merge was wrong.

**Cause.** A summary's input has no boot to repeat.

**Fix.** Such rows are passed over, and counted.

**Test.** `TestEditsOfExports` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
