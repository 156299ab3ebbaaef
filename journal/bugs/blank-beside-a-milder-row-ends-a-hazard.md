# A blank let a milder row end a hazard

**What.** When a hazard's row went blank or passed an unverified end, another row that it had outranked was reported in its place.

**Found by** a model acting as tester, on the real programs.

**Cause.** The rows were ranked without regard to what the feed said.

**Fix.** A row with no reading is ranked as if it still had the feed's value.

**Test.** `TestNoOtherRowEndsAHazardWithoutEvidence` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** The hazard stands until its row has a reading, has gone or is followed.
