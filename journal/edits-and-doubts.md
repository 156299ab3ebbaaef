# An edit is a report and a doubt

**Problem.** [An edit dates from its export](edits-date-from-their-export.md), so it can lose to whatever came since, although it may have been typed a moment ago. The importer made up for that by judging:
it looked again after saving, said an outweighed edit anew as of the file, and gave a row that was put back its loader's weight unless others had spoken. It cannot see what is home-only or has not crossed,
so each of those could end a stricter report. Four known issues came of it.

| Option | Result |
| --- | --- |
| Say it again when outweighed | As built before. A typed 20 t ended a home-only 5 t, in no queue |
| Leave it to the queue | A typed 5 t showed as 40 |
| Make each sheet a witness | Tried on the rule alone: one person had two votes |
| Refuse edits | Breaks a documented use |
| **One report with its true stamp, and a doubt at the load** | Chosen. All four stories show the cautious value, queued |

The all-clear has no doubt, as it could only queue facts that are more cautious already. A row that is put back withdraws the edit and is only a doubt, since it may never have been touched.
In the rule, a witness's most cautious value keeps its whole vote, so that an old sheet does not halve its loader's newer report by hand. The importer reads nothing of other witnesses.

**What the first design missed.**

- *An edit that is loaded again.* With saying again simply deleted, a closure that was reloaded after a crew's "open" left the road open, in no queue. So the doubt is sent again, at most once a window. That also completes an import that died between its two batches.
- *A doubt is its loader's word too.* The loader's next report ends it whatever the stamps, so an old sheet must be held back by a doubt as it is by an edit.
- *A home-only row that is put back* would have withdrawn a shared warning, and kept its own doubt at home. The warning now stands.
- *A partner's export* cannot be ordered against the loader's edits, so its untouched row would still have brought back an ended closure. An edit now cites when its export was made, with the era (by the time alone, a test took two networks' exports of one tick for the same), and only that export can put it back. An older export of the loader's own network still can, since loading one is a way to undo.

**Checked.** `TestNoSheetEndsWhatWasSaidAfterItsExport` lost its excuse for a halved vote, and now counts a reloaded edit as said at that load. 400 new stories of 14 steps passed. With the doubt taken out, its usual 24 fail.

**Cost.** One more record for each edit but an all-clear. An edit that used to be said again and settle its fact now leaves it contested. So does the gravest hazard in a file with no time token, beside an older all-clear; it used to be dated as of the file.
A loader who is not credible can only queue a fact that outweighs the edit.
