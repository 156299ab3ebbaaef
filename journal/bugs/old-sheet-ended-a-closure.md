# An edited export that was loaded again ended a newer closure

**What.** An officer edited a road to open in an export. A crew closed it. She edited another row of the same sheet and loaded it as of now, and the road was open, in no queue.

**Found by** a model that tested the clients on the real programs, in five forms.

**Cause.** Only the row's time, beside that of the last edit, told an edit that was typed again from one that was saved again. An added row has none, and was said again like a list's. A partner's is by another clock. An edit that differed from the last was never compared.

**Fix.** A row with no time is not newer. An edit cites its row's time, so the same row is known again by any clock, and an older row lifts nothing.

**Still open** (`next-shift-retypes-a-sheet`). Each source's edits are its own, so a colleague who loads the sheet as of now makes them anew. The importer would have to ask whether the row's report still leads, and a source may not read the picture. To give every first all-clear no age would stop any edit from opening a road. Neither was built. Likewise the older of two sheets passes for the newer, if its row is a partner's whose clock is ahead.

**Test.** In `TestEditsOfExports`, "saved again, whatever time its row has" and the two stories after it.

**Cost.** One more item in an edit's `cites`. An all-clear in a row with no time is not said a second time: use `entente report`.
