# A list's untouched "open" ended a crew's closure

**What.** It was enough that the row's note was edited, its place rounded, or the list loaded by a senior.

**Found by** a model that tested the released programs from outside.

**Cause.** Each made a new report with weight, at the list's time.

**Fix.** A harmless value that has not changed keeps the time of its last report, and is confirmed by a doubt.

**Test.** `TestAListLeansToCaution`.

**Cost.** None.
