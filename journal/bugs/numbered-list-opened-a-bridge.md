# A list whose ids counted its rows opened a bridge by leaving its row out

**What.** The rows below moved up, so the closed bridge's number went to an open one.

**Found by** a model that tested the released programs from outside.

**Cause.** Such a list was refused only if some caution turned up under another id.

**Fix.** It lifts nothing until its mapping says that the ids last.

**Test.** `TestIDsThatOnlyCountTheRowsLiftNothing`, which had asserted that such a list may reopen.

**Cost.** An honest list numbered 1, 2, 3 with no places or names needs `lasting = true`. Other ids that pass to other things [still cannot be seen](../lists-and-doubts.md).
