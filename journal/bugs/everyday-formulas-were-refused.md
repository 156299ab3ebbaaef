# Everyday formulas were refused

**What.** A workbook was refused if a mapped cell used `PROPER`, `FLOOR`, `CEILING`, `CHAR`, `SUBTOTAL`, `HYPERLINK` or most formats of `TEXT`.

**Found by** a model that tested the importer's fixes before their release.

**Cause.** The new evaluator lacked them.

**Fix.** It has their common uses, compared with LibreOffice.

**Test.** `TestAFormulaGivesWhatASpreadsheetDoesOrNothing`.

**Cost.** Their other uses, such as a `SUBTOTAL` of several rows, are still refused.
