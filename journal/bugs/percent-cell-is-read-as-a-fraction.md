# 95% was saved as 0.95

**What.** A cell that showed 95% was saved as 0.95, and one that showed 12:00 as 0.5.

**Found by** a model acting as a tester, on running programs.

**Cause.** What a cell held was taken under any format but a date.

**Fix.** Such a cell is only its text, so it is refused as a number, as in CSV.

**Test.** `TestAWorkbookIsReadAsItIsSeen`.

**Cost.** Those cells are refused.
