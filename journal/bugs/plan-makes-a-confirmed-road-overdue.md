# Plan makes a confirmed road overdue

**What.** A list that plans a closure can make a road that it has long had open overdue at once.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The report that carries the plan keeps the value's first time, and not that of its last confirmation.

**Fix.** The import says that confirmation again, as of its own time and with the new end. The plan renews nothing.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** One more doubt when a plan is made, moved or called off.
