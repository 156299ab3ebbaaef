# Blank formulas hung an import

**What.** 10,000 formulas over a whole column had not been read after 60 s. A row made only of formulas that were never worked out was skipped as empty.

**Found by** a model acting as a tester, on running programs.

**Cause.** Each empty result was worked out again, to confirm it.

**Fix.** Nothing is worked out. A stored empty text is trusted, unless the workbook asks to be calculated on opening.

**Test.** `TestAWorkbookCostsNoMoreThanItsCells`.

**Cost.** In a workbook that asks for that, a formula whose result truly is 0 is refused until a spreadsheet has saved it.
