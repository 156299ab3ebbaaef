# An "open" in other capitals ended a crew's closure

**What.** A text column went from `Open` to `OPEN`, which was sent as a new sighting.

**Found by** a model acting as tester, on the real programs.

**Cause.** Values were compared as written.

**Fix.** A harmless value that the treaty reads as the feed's takes the feed's spelling before anything is compared.

**Test.** `TestNoOtherRowEndsAHazardWithoutEvidence` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** The new spelling is not saved.
