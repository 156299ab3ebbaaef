# An edited export that was loaded again ended a newer closure

**What.** An officer edited a road to open in an export. A crew closed it. She, or the next shift, edited another row of the same sheet and loaded it as of now, and the road was open, in no queue.

**Found by** a model that tested the clients on the real programs, in five forms. Another found four more beside the first fixes, and that those dropped a restriction or limit that was added a second time.

**Cause.** Every edit was stamped as of its loading. Only the row's `reported_by` told one that was typed again from one that was saved again, and that orders nothing.

**Fix.** Each exported row has a time token, and [an edit dates from it](../edits-date-from-their-export.md). The guesses from `reported_by` are gone.

**One form outlived it.** A loader's newer report by hand shared its witness's vote with the old edit, so a colleague's copy of that edit could outweigh it. A witness's most cautious value [now keeps its whole vote](../edits-and-doubts.md).

**Test.** `TestNoSheetEndsWhatWasSaidAfterItsExport`, on random stories, and `TestEditsOfExports`. That used to let a second copy of one export lift the first copy's closure, which is one of the forms, and now expects a refusal.

**Cost.** See the decision.
