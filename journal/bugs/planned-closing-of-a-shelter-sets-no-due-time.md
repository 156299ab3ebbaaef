# A shelter's planned closing set no due time

**What.** With `gone = "closed"`, the rows "open" and "closed from noon" left a shelter clear for a week.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A row whose value was `gone` was no plan.

**Fix.** A plan ends each harmless value but its own.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** None.
