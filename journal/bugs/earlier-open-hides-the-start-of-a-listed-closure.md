# Earlier open hides the start of a listed closure

**What.** If a crew has reported a road open since a list first did, the road stays clear when a closure that the list has planned begins.

**Found by** a model acting as a tester, on the real programs.

**Cause.** The end that a planned closure gives an all-clear rides on a report that keeps the value's first time, so any later report sets it aside.

**Fix.** The rule reads the end that a list gives a harmless value even when that report is set aside, so it never goes cold. Only the list's next word, or a report from after the end, takes the end away. A doubt at the list's time was rejected: it would have renewed a road that nobody had seen, and a crew's report just before the closure would still have hidden it.

**Test.** `TestAListsStatedEndStandsUntilAReportFollowsThatEnd` in `internal/model/verdict/due_test.go`, and `TestAnAllClearFallsDueWhenItsListedClosureBegins` in `internal/tool/fileimport/planned_test.go`.

**Cost.** A list's `until` column binds in the same way, so a fact falls due then although a crew has just seen it. Such a listing stays in summaries. A plan for a thing that the list has never had still reports nothing.
