# A planned closure lost its due time as it neared

**What.** A row was marked as planned, and its start had no offset. A list that was loaded within about 14 hours of that start set no due time, so the road stayed clear.

**Found by** a model acting as a tester, on the real programs.

**Cause.** A row was a plan only if its start was still to come in every zone.

**Fix.** A row that is not in force is also a plan if it starts after its list's time, in the mapping's zone.

**Test.** `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** A row that is cancelled or finished, with a date alone for its start, makes its road overdue for the rest of that day.
