# Ids such as GEN-01 were refused as dates

**What.** The importer refused the file, and the field agent kept the message aside.

**Found by** a model acting as a tester, checking the fixes. One of those caused it.

**Cause.** The short names of months in other languages were also matched, in any capitals, before a number.

**Fix.** Only the English names are matched there, as before.

**Test.** `TestAFileThatAnotherProgramSavedInventsNoThing`.

**Cost.** An id that a spreadsheet in another language rewrote with the month first is not noticed.
