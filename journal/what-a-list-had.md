# A listing says what its list had

## The problem

Two protections lay in the importer: a blank ends no hazard, and leaving one list opens no road of another. Each went by what the loader's network held, so a cut defeated both.
The rule could not take them over, since nothing in a record told a blank from a row that had gone.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A bit in the seq | A summary keeps no seq, so it would show an all-clear that the records do not. Earlier releases refuse a summary's entry with a new mark. |
| Send each blank as a null doubt | A list that nobody contradicts would be queued. |
| Name the blank as a correction of the edition that it ends | That bends a name to steer the verdict, and the other side's later "40 beds" would outlive it. |
| **Zeros before the correction's number in the bulletin's name** | Chosen. Summaries keep names, and earlier releases read `-00` as the same edition. |

The importer keeps its own protection. An own feed has no bulletin, and a partner on an earlier release would take a blank over a hazard for a withdrawal.
Today's importer was run against stores of the two releases before it: a blank left a closure standing and ended an "open", and a row that had gone opened.

## Results

`TestAHistoryWithACutEndsNoLessCautiousThanWithout` plays each history twice on real nodes, with blanks, unknown words, periods, two lists, rulings and linked ids. Of the seeds 1000 to 2999, 1,998 pass.

The other two, 1723 and 2872, have one cause. A loader that has not seen a value reports it with weight, where with the link up it would only confirm it.
So the body's newest list settles the fact on what it states, while without the cut an older word of its other list shows. The false all-clear that this gave [was mended later](bugs/cut-makes-a-confirmation-a-report.md).
The rule could date such a listing from the equal one before it, but it cannot tell that from a row whose own time has moved on. That needs a further basis, which was not tried.

The reference storm has no imported lists, so this change cannot move its shares.

## Wrong guesses

- A doubt was ended only by a listing that stood. Once a blank had ended "39 beds", the partner's older doubt of "0" came back, and a day of hourly lists was queued. The last reading now decides, standing or not.
- A leaving was compared only with other feeds. The same records under two linked ids then gave another verdict than under one.
