# A hidden sheet opened a shelter

**What.** The visible sheet had a renamed column, so last week's hidden one was loaded.

**Found by** a model acting as a tester, on running programs.

**Cause.** Every sheet was searched for the columns.

**Fix.** A hidden sheet is read only if the mapping names it.

**Test.** `TestAHiddenSheetIsReadOnlyByName`.

**Cost.** A mapping for a hidden sheet needs `sheet`.
