# Next shifts correction is dropped

**Found by** a model acting as tester, on real processes.

**How it showed.** The night shift's 0 beds were dropped after the day shift had corrected the same edition.

**Cause.** Another's value at an equal time was taken for older than a correction.

**Fix.** Where no order is proven, a more cautious value is reported, and a less cautious one fails the import.

**Test.** `TestTheNewestListWins` in `internal/importer`: `the next shift corrects a correction`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
