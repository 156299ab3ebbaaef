# A planned reopening opened a closed road

**What.** With `gone = "open"`, an "open" that was to start within 14 hours ended a closure now.

**Found by** a model acting as tester, on the real programs.

**Cause.** A value equal to `gone` was given a warning's allowance for any zone.

**Fix.** A harmless value counts only while it is surely in force, whatever `gone` is.

**Test.** `TestNoOtherRowEndsAHazardWithoutEvidence` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** Such a row with an end is reported once more, to state that end.
