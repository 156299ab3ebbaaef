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
