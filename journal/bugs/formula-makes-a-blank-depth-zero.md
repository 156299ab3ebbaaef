# A formula made a blank depth zero

**What.** A depth of `=C2`, in a format that hides zeros, ended a flood when C2 was emptied.

**Found by** a model acting as tester, on the real programs.

**Cause.** Spreadsheets store such a result as 0, and a hidden zero was read as zero.

**Fix.** A cell that shows nothing, and whose formula gives a blank cell, is blank.

**Test.** `TestAFormulaThatShowsABlankCellAsBlankGivesNoZero` in `internal/tool/fileimport/rivals_test.go`.

**Cost.** None. A zero that is shown is still read as one.
