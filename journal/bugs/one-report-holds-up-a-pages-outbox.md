# One report held up a page's outbox

**What.** No later report was sent behind one whose partition had no majority, a batch that was too large for a proxy or a slow link, or a BigInt.

**Found by.** A model, which tested running networks in Chromium.

**Cause.** Each flush began with the same first 50 reports, and ended at its first failure.

**Fix.** A batch that a store cannot save is put off, and those that have failed least go first. Batches are limited by bytes, and are halved if they go unanswered while the time can still be fetched. Heavy and failed reports have a lane of their own. `report` refuses what JSON cannot hold. A report that still waits fires no `change`, which had made the page send it in a tight loop.

**Test.** `TestNoReportHoldsUpTheJavaScriptClientsOthers`.

**Cost.** A large upload waits longer on a silent store before it tries another: a second for each 1,000 bytes.
