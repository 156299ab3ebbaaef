# A stricter limit that was typed into a sheet lost to the one that it replaced

**What.** A commander reported 40 t. A responder typed 5 into an export of half an hour before, and loaded it as of now. The fact stayed at 40 t, in no queue. In a partner's export, or one with no token, the 5 lost to a week-old 40, though queued. The other way round, a commander who loaded an old sheet's 40 t outweighed a crew's later 5, in no queue.

**Found by** a model that tested the importer on the real programs.

**Cause.** Since [an edit dates from its export](../edits-date-from-their-export.md), it leads nothing that came shortly before or after that. The queue was to catch this, but `unknown-age` aged a claim only by the `half_life`, and asked for equal strength, where a number fades every 10 minutes and the margin is enough to contest it.

**Fix.** Beside a stamp of over 10 minutes, `unknown-age` uses that fading and the margins. The import also looks again after saving, and says each new edit that is outweighed again as of the file. The gravest hazard in a partner's export is as of the file at once.

**That fix bred another bug.** An edit that was so said again could end a yet stricter report which the import could not see. The second look is gone, with the exception for the gravest hazard: [an edit is now also a doubt](../edits-and-doubts.md).

**Test.** `TestNoSheetHidesAStricterLimit`, and the last three cases in `internal/verdict/testdata/numbers.txt`.

**Cost.** More facts with wide stamps are queued: in one small drill of the field workload, 12.9% of status facts where it was 12.6%, and 5.0% of numeric ones where it was 4.8%. `TestStormAccuracy` is unchanged.
