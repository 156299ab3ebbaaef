# An old sheet that was loaded again ended a newer closure

**What.** An officer changed one more row of an export, and loaded it as of now. Her earlier edits in it were reported again, and ended a crew's newer closure and its 5 t.
So did a row that she had put back, since the first fix of [a closure that was typed back](closure-typed-back-was-dropped.md).

**Found by** a model acting as a tester of that fix. The first form is older.

**Cause.** A row that was saved again looks like one that was typed again. Both were dated as of the file.

**Fix.** The row's own time tells them apart, where it can. The same words in a row that was exported after the loader's last edit are new.
In an older row only a warning is said again, with no known age, so it ends nothing. A row that is put back has no known age either. The row's time has since given way to [the export's](../edits-date-from-their-export.md).

**Test.** `TestNoLoadedExportDropsAClosure`, "an old sheet that is loaded again ends nothing".

**Cost.** A closure that is typed back is contested, where it was settled. To say anything but a warning again takes a fresh export.
