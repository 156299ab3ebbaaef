# A milder row hid a closure in force

**What.** Later lane works, or a shelter's "open" for the season, hid a closure that was active, ended today or began on the same day.

**Found by** a model acting as tester, on the real programs.

**Cause.** The importer compared only starts, and asked for an end that is known only while a row is surely in force.

**Fix.** Whole periods are compared. `succeeds` says when a row of another period takes a warning's place.

**Test.** `TestAClosureInForceOutlastsRowsOfOtherPeriods` in `internal/tool/fileimport/rivals_test.go`, which is seeded.

**Cost.** More overlapping rows are queued, among them works within a closure that has no end.
