# A file that another program had saved invented things

**What.** A closure went to `Ã…sen`, `1,23457E+12`, `12. Mrz` or `#BEZUG!`, and the real shelter stayed open.

**Found by** a model acting as a tester.

**Cause.** Only the English forms of a spreadsheet's rewritings were known, and any bytes are text in windows-1252.

**Fix.** The forms of other languages are wrong too, as are UTF-8 under an encoding of single bytes, and UTF-16 with no mark. A list of forms is never whole: `pattern` is the sure guard.

**Test.** `TestAFileThatAnotherProgramSavedInventsNoThing`.

**Cost.** Ids that truly look like dates need a `pattern`.
