# A number outlasted its crosswalk, or was lifted for want of one

**What.** A colleague whose mapping lacked a crosswalk loaded 2 free beds, and the shared name kept 40. If the list's `gone` was a hazard, the shared name lost its limit of 5 t instead.

**Found by** a model acting as a tester.

**Cause.** The importer could not tell a thing that had gone from one that was in the file under another name.

**Fix.** A report cites the id that a crosswalk replaced, so the importer looks that row up. The number follows it when it is more cautious. A first try withdrew the number if no row had the id: a second model found that this lifted a limit where the loaders' ids differed. So that is still open: such a number stands, unless the list closes its thing. It is never raised, as the crosswalk may have been wrong.

**Tried since** (`number-outlasts-its-crosswalk`). The import was refused when a colleague's number would be left standing. The number still showed, and the list's other rows, closures too, were not saved; so it was not kept. No value is right: the same file and feed arise if the thing has gone, and if it is listed under another id. To queue the fact, the importer would have to report something that no row says.

**Test.** In `TestNoMishapDropsAClosure`, "a number under a name that the crosswalk has lost follows its row" and the two stories after it.

**Cost.** The partitions of the file in which such rows lie are held in memory. A number that the list raises stays low under the other name, and the summary counts it.

**Since.** Mended: no value follows its row, and one whose name no list gives is doubted. See [a list reports once, and doubts the rest](../lists-and-doubts.md).
