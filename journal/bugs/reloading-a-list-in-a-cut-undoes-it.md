# Polling an unchanged list in a cut undid it

**What.** Both sides loaded again, in a cut, a list that they already had. After the merge its open shelters showed closed, and were queued.

**Found by** a model acting as a tester, checking the fixes. One of those caused it.

**Cause.** Each side's spell apart began at the newest list that was strictly older, so the shared one counted as unseen.

**Fix.** It begins at the newest that is no newer.

**Test.** `TestListsThatAreLoadedInACut`.

**Cost.** The rest of a killed import, if it is finished in a cut, counts as seen by the other side.
