# The check of a workbook's formulas passed old results, refused right ones and changed ids

**What.** An old "open" passed under `IF(COUNTIF(…))` or `IFERROR(OFFSET(…))`. Right results were called out of date. An id that showed `B-017` was read as `17`.

**Found by** a model that tested the released programs from outside.

**Cause.** Excelize works those out wrongly, and respelling a formula for it took the cell's format away.

**Fix.** [An evaluator of our own](../checking-formulas.md), which changes nothing in the workbook.

**Test.** `TestAFormulaGivesWhatASpreadsheetDoesOrNothing`, `TestAResultIsComparedWithWhatItsFormulaGives`, `TestAResultThatCannotBeCheckedIsRefused`, `TestACheckedFormulaKeepsItsFormat`.

**Cost.** Fewer functions can be checked.
