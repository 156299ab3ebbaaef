# Reading a file as a person sees it

Testers showed a dozen ways in which a row was lost or misread with no note. They had two causes.

**Each guess about layout had its own rule.** Titles, remarks and cells of several lines were each passed over by their shape alone.
Now one question decides all three: does the line read as data? Each typed column can say whether a cell fits it. A rule by the count of
separators was rejected, since a note like "water, food, soap" has a row's worth of commas. Where every column is text the answer is yes, and the line is refused.

**The workbook library was asked about single cells.** That loads the whole sheet, padded, and its text ignores conditions, the section for zero and
merged ranges. Refusing by rows times width would have refused good workbooks, and left the rest. So one more pass over the sheet's XML gives what the wanted cells hold,
and the library keeps the shared strings, the styles and the showing of numbers. Working formulas out again went altogether: it was quadratic, and only confirmed zeros and blanks.

Hidden rows are still read, since a filter hides rows that have not gone. So are hidden ids and coordinates, which people hide to make room.
An attribute's hidden column is refused: like a hidden sheet, it may be last week's.

**A format's number says nothing of whose it is.** SheetJS numbers its own from 60, and the library's `GetStyle` took those for built-in ones, so a cell that showed "closed" was read as open.
The workbook's own list now comes first. A test of every number from 0 to 169 replaced the guess that only 59 to 81 mattered. The same reading of the library found three more: it formats
no cell of the first style, shows Thai and Chinese built-in times as plain numbers, and knows nothing of conditional formats. A 0 that shows as "no data" was imported as 0, and is now words.

**A stored result is trusted only if nothing in the workbook doubts it.** Refusing only 0 and blank missed programs that fill in a template and keep its old results. Any formula that is read, or a cell that one
fills, is now refused under `fullCalcOnLoad` (the workbook's or the sheet's), `forceFullCalc`, an unfinished calculation or manual mode. Working them out was not tried again: see above.
An old `calcId` also makes Excel calculate, but sound files have any or none. A program that changes inputs and sets no flag cannot be told from a spreadsheet.

**So results are worked out again after all.** The formula and its inputs are in the file, and `=200-D2` beside 200 in D2 was read as 80 free beds.

| Option | Result |
| --- | --- |
| Trust a workbook that names a spreadsheet as its maker | Worthless. The stale workbook is just one that a spreadsheet saved first, and programs keep that name. |
| Stop working formulas out after some seconds | The same file would load on one machine and not on another, and one formula over a vast range can fill the memory. |
| **Count what the formulas read, then work them all out** | Chosen. The count follows each range once, so it is linear. What cannot be checked is refused, with CSV as the way out. |

The library has two gaps that ordinary lists would fall into, so two spellings are rewritten for it: `[@Column]`, and `=""` on an empty cell. Any other fault of its own shows as a refusal.

**Every result is checked or refused, blanks too.** Past 200,000 reads, blank results were at first taken unchecked, so that a list of 3,500 rows with a `COUNTIF` in each would load. A stale blank then hid a new hazard.
To refuse such lists would have been safe, but a look-up in each row is the usual way to join two sheets. So each searched column is indexed once, and the library is given only the rows that can match.
It still does the comparing and the sum, so there is no second calculator. That list then allocated 146 MiB, mostly in the library's evaluation, so a count of a text comes straight from the index, and equal formulas that read nothing are worked out once. A seeded test compares narrowed formulas with whole ones. Other formulas that read too much are refused.

**A wrong guess: that respelling one cell touches no other.** Excel stores a filled column as one formula that the cells below share. When its first cell is set, the library deletes theirs, and then gives
back their stored results as if it had worked them out. So below the first row, no formula with `=""` was checked. Those cells now get their own text first, and a formula with no text is refused. The library also searches the whole sheet for each shared formula, so those searches count as reads.
