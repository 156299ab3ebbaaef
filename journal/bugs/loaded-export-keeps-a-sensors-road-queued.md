# A loaded export kept a sensor's road queued

**What.** The repeat of a witness's closure stayed queued after that witness had reopened the road.

**Found by** a model acting as tester, on the real programs.

**Cause.** Exports had no `witness` column, so the repeat named a report that did not exist.

**Fix.** CSV and GeoJSON exports have that column, last.

**Test.** `TestAWitnessEndsTheEchoOfItsClosure` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** One more column. Older exports still lack it.
