# A bulk ruling took in reports that nobody had read

**Found by** a model, as a tester in a browser.

**How it showed.** Five entries were ticked, and one was then reported `collapsed`. A bulk ruling with the default value ruled it closed, and it left the queue unread.

**Cause.** The console excepted the most cautious value from its check for new reports, on the ground that this value heeds them. It heeds only values that the treaty ranks, and no note.

**Fix.** The exception is deleted. A step of `TestABulkRulingTellsWhatItLeavesOut` had asserted it, and now wants three of 300 left out.

**Test.** `TestNoBulkRulingTakesInAReportThatCameAfterTheTick`.

**Cost.** An officer must tick such an entry again.
