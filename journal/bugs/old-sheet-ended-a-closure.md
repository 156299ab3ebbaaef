# An edited export that was loaded again ended a newer closure

**What.** An officer edited a road to open in an export. A crew closed it. She, or the next shift, edited another row of the same sheet and loaded it as of now, and the road was open, in no queue.

**Found by** a model that tested the clients on the real programs, in five forms. Another found four more beside the first fixes, and that those dropped a restriction or limit that was added a second time.

**Cause.** Every edit was stamped as of its loading. Only the row's `reported_by` told one that was typed again from one that was saved again, and that orders nothing.

**Fix.** Each exported row has a time token, and [an edit dates from it](../edits-date-from-their-export.md). The guesses from `reported_by` are gone.

**Still open** (`old-sheet-halves-its-loaders-vote`). A loader's newer report by hand is not ended, but shares its witness's vote with the old edit, so a colleague's copy of that edit can outweigh it. A credible hazard still holds against an all-clear. The random stories found this. The importer could refuse if it recalled its loader's other boots, but every load of an export would then read all that the loader has reported. That was not built.

**Test.** `TestNoSheetEndsWhatWasSaidAfterItsExport`, on random stories, which ask of that case only that the report still counts, and `TestEditsOfExports`. That used to let a second copy of one export lift the first copy's closure, which is one of the forms, and now expects a refusal.

**Cost.** See the decision.
