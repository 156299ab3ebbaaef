# Five ways in which a list gave a false all-clear

## Wrong rows

The rule was that a wrong row holds back the all-clears that it may concern. It had two exceptions. In a file whose rows have no times, a row with a wrong id held back only what would lift the feed's own warnings, so that one bad id would not cost a whole file its all-clears. And a plan's end was kept only while it was still to come.

A property now tells one story to two feeds, one of which gets a mistyped closure. On the old code, at least ten of its 72 stories made a road clear that the right row did not. All that were printed had a wrong id; the mistyped start had its own script. Both exceptions are deleted. The cost is that a file with a nameless warning gives no all-clear until it is mended. Its warnings are reported as before.

The property's first form slept in each story until its plan began, and took 129 s. It now loads every first list, and waits once.

## Formulas

`MATCH(1,INDEX((A=x)*(B=y),0),0)` has Excel work on whole columns with no array formula. The engine narrowed each column to the formula's own row, and so passed a stale "open". Excel was not run.

| Option | Outcome |
| --- | --- |
| Work out `INDEX`'s first argument as an array | It mends one function. `LOOKUP(2,1/(A=x),B)` is as common, and spreadsheets differ on others. |
| Never narrow a column | It refuses `=Capacity-Taken` with named columns, which every spreadsheet reads alike. |
| **Refuse to narrow inside any function that takes ranges** | Chosen. Such a workbook must be saved as CSV, and the message says so. |

`NOW()` read the loader's zone, though every mapping names one. It now reads the mapping's. A crosswalk has no zone, so its clock cannot be checked.

## Open511's exceptions

By the specification's `event.html`, an exception with hours is the whole schedule of its date, and one with none takes the date out. The first kind is now one more interval. The second is ignored, as the daily hours are, since a closure already counts from its first start to its last end.

## WZDx's dates

`feed_info.update_date` says only when the file was generated. In a real feed from Colorado, the one source's own date was 68 hours older.

| Option | Outcome |
| --- | --- |
| Date the list by its oldest source | One dead source of several would date a live source's new closure days back, where a crew's older "open" would end it. Editions would also stop being in order. |
| Date each row by its own source | It needs a join with an envelope that may come after the rows, and would report every row anew at each poll. |
| **Order by the latest date, and stamp from the earliest** | Chosen. The stamp is true for every row. An all-clear ages from the oldest source, and no closure is put before a crew's report. A feed with one dead source is all overdue, which is too cautious for the others. |
