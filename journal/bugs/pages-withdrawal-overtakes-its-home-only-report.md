# A page's withdrawal overtook its home-only report

**What.** A home-only report had to wait, and its withdrawal was saved first. The partner got the thing's name and the note.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** The JavaScript client lacked the Go client's `mustFollow`.

**Fix.** `freeToGo` holds such a report back for as long as the earlier one waits on the disk, so it also holds across tabs and flushes.

**Test.** `TestNoReportHoldsUpTheJavaScriptClientsOthers`.

**Cost.** None.
