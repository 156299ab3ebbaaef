# A treaty's preview ignored age

**What.** A draft that lengthened `fresh_for` made overdue roads clear, and its preview listed none.

**Found by** a model that tested the released program.

**Cause.** Neither outcome was aged.

**Fix.** Both are aged at the time of the read.

**Test.** `TestAPreviewListsWhatADraftMakesFresh`.

**Cost.** None.
