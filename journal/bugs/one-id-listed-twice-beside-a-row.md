# One id was listed twice beside a row

**What.** In 129 of 6,533 answers of one run, a report was listed both as a summary's input and as `awaiting`, with no weight.

**Found by** a model acting as a tester, in its record of clients' requests.

**Cause.** A patch gives each entry that it adds its id. The same report can also lie beside the row, as a retry or in a block that reaches across the cut.

**Fix.** It is then a `copy`, and not `awaiting`.

**Test.** `TestAnEntrysOwnRecordIsNotListedBesideIt`.

**Cost.** An id is worked out for each claim beside a row that has any ids. Not measured.
