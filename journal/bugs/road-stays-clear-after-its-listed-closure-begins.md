# A road stayed clear after its listed closure began

**What.** With `gone = "open"`, a closure that was yet to begin was reported as open with no end. With no further load, the road was clear well into the closure.

**Found by** a model acting as tester, on the real programs.

**Cause.** The row was treated as missing, and its start was dropped.

**Fix.** A harmless value falls due when any row of its fact begins. If the plan moves or is called off, the value is reported again, as of its first time.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** One report for each change of plan. A cancelled row that keeps a start to come also makes its road fall due then.
