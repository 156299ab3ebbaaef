# A report with no latest time ends the doubt on a timed ruling

**What.** A timed ruling of "open" is queued when a report of an unrelated era may be later than its end. A newer report of that era with no latest bound takes it out of the queue.

**Found by** a model, running `TestColdEntriesChangeNothing` on new seeds (715901).

**Cause.** Such a report is no clock, and makes cold the one that was.

**Still open** (`endless-report-ends-a-doubt`). It was found too late to test a change of the rule, and none was tried. The report could count as a clock by its earliest bound.

**Test.** `verdict` `TestAnEndlessReportLeavesARulingsEndInDoubt`.
