# A citation overtook its heavy home-only original

**Found by** a model, as tester.

**How it showed.** A report cited a home-only one of 110 kB on another thing, went first, and crossed to the partner.

**Cause.** Both clients held back only what spoke of a report on the same thing.

**Fix.** What repeats or cites a waiting report by its number follows it, if that is home-only or may become so. A telling follows any that is marked. To hold back every citation was tried, and let one vast report hold up a whole outbox.

**Test.** `TestWhatNamesAReportPassesNoneThatMayBeHomeOnly` and `TestNoReportHoldsUpTheJavaScriptClientsOthers`.

**Cost.** Such a report, even a warning, waits for the heavy one.
