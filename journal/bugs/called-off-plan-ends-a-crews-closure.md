# A plan that was called off ended a crew's closure

**What.** A list had a road open, and a crew closed it. One edition planned works there, and the next had "open" again. The road was clear, in no queue.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The report that carried the plan said that the thing had gone, and a row that returned after that was a new sighting, even with the same value.

**Fix.** A harmless value that the feed already has keeps its time, whether it came from a row or from `gone`.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** Such a row queues a crew's closure, where it used to end it.
