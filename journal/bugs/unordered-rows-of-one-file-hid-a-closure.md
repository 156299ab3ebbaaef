# Rows that nothing orders hid a closure

**What.** In one file, "open" with a date alone beat that day's closure of 09:00, and "open" with no time beat every dated row.

**Found by** a model acting as a tester.

**Cause.** The importer took the last row by its noon, or else the one with no time.

**Fix.** Of the rows that no other is known to follow, the most cautious is taken. The summary counts the rest.

**Test.** The story "of a file's rows that nothing orders" of `TestTheNewestListWins`.

**Cost.** A log whose closure has no time opens nothing until that is filled in.
