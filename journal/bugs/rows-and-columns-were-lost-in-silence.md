# Rows and columns of a list were lost in silence

**What.** Each of these opened a bridge or dropped a warning: a renamed column of a period or of `until`; two rows that differed only in `until`; ditto marks around an untidy row; a page's mark with "zone", "time" or "update" in its name; a skipped row beside an older one of its thing; a number that was added to an export.

**Found by** a model that tested the released programs from outside.

**Cause.** Each check had an exception that was wider than its reason.

**Fix.** A grid must have those columns, such rows are wrong, such marks count, a thing with a wrong row is lifted by none of its others, and the number is read.

**Test.** `TestNoRowOrColumnIsLostInSilence`, `TestAnEnvelopeShowsThatThereAreOtherPages`, `TestAListLeansToCaution`, `TestANumberThatIsAddedToAnExportIsReported`.

**Cost.** A mapping may no longer name such a column that its CSV files lack. JSON may leave any member out, so there a renamed one is only named in the summary.
