# An id that became a date named a new thing

**What.** The closure of `3-12` went to `12-Mar`. Likewise 101.25, shown as 101, named `101`.

**Found by** a model acting as a tester, on running programs.

**Cause.** Only the text of an id was looked at.

**Fix.** Such a row is wrong, in a workbook and in the CSV saved from it.

**Test.** `TestAWorkbookIsReadAsItIsSeen`.

**Cost.** A mapping whose id truly has a date cell needs `pattern`.
