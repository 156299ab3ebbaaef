# Next shift is taken for a stranger

**Found by** a model acting as tester, on real processes.

**How it showed.** A list with four of the last shift's five shelters was taken for another list, and closed nothing, with exit status 0.

**Cause.** Things that had long gone counted as the colleague's list.

**Fix.** Only what would go counts, and a list in doubt is refused.

**Test.** `TestFeedsAmongOtherWitnesses/own-shift` in `internal/importer`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
