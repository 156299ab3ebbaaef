# An edit dates from its export

Nothing in a sheet tells a cell that was typed just now from one that was only saved again. `--as-of now` made both new, so an old sheet ended newer closures.

| Option | Result |
| --- | --- |
| Guess from the row's `reported_by`, and cite it in the edit | Built, and patched three times. It is another network's label, and an added row has none. Two testers found nine forms of the bug, and one patch dropped restrictions. |
| Recall colleagues' edits too | Drafted. It mends one form, and still needs that guess. |
| Give every all-clear no age | No edit could open a road. |
| A column with the export's date | Rejected unbuilt. Spreadsheets rewrite dates, and a partner's export has another clock's. |
| **A column with a time token** | Chosen. The store checks it as it checks any device's, so one that is foreign, damaged or from before a power cut only loses the lower bound. |

An edit's stamp runs from the file's oldest token to its `--as-of`. That is true whoever loads it, and however often. The verdict does the rest: a newer closure holds against an all-clear, and a newer limit or graver hazard that is outweighed queues the fact for `unknown-age`.
Hazards are dated alike, or an old `flooded` would end a newer `closed`. An edit is also [a doubt at its load](edits-and-doubts.md).

A loader's edits share a boot, so the next replaces the last whatever their stamps. The importer therefore refuses a less cautious edit, unless the token is of the present era and later than the last edit, or the row names that edit.

**Cost.**

- 115 bytes in each CSV row, and 130 in each feature. The sizes in docs/reference/exports.md are the measured ones plus that. Two exports of one picture differ in the column.
- Each export, and each page of `/ogc`, reads the time first.
- An edit is contested if a report against it came after the export, or within the window before it.
- Edits in NDJSON, in a partner's export, in one from an earlier release, or in a file of added rows alone have no known age.
- A second, less cautious edit of one cell takes a fresh export.
