# Corrected copy withdraws nothing

**Found by** a model acting as tester, on real processes.

**How it showed.** A row stayed open after four lists that lacked it, when its withdrawal shared an edition with it, or a stated time followed `--as-of now`.

**Cause.** Nothing ordered the withdrawal after the claim, and the importer took it for the last word all the same.

**Fix.** Every list has an edition, a report that ends a claim is numbered above it, and a claim that still stands is ended again.

**Test.** `TestTheNewestListWins` in `internal/importer`: `another loader's copy can end a row, but not a warning`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
