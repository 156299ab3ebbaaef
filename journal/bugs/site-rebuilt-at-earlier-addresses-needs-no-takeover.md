# A site that was rebuilt at earlier addresses needed no takeover

**Found by** a model acting as a tester, on the real programs.

**How it showed.** A network was rebuilt with no flag where it had run before. Both sites confirmed reports.

**Cause.** The memo from the first stay still counted, and so did an earlier takeover at those addresses.

**Fix.** The memo names the move that brought the store there. A takeover counts only if it follows that move.

**Test.** `TestOnlyALossBeforeAStoreHasRunWhereItLastCameIsARebuilding`.

**Cost.** The memo's body changes. No release wrote it.
