# Live feeds

**The problem.** A polled feed needed cron and curl, and nothing named one that had died. A script that loaded CAP left superseded and expired warnings as hazards for good. A model reasoned through these options, and built only the chosen ones.

## Who notices silence

A watcher that has died cannot say so. So each poll that works writes a deadline into a private register, and the first replica of that raises the alarm. A record for each poll costs about 300 bytes, by the format.
To infer a feed's health from its reports would need no record, but an unchanged list adds none.

A publisher can also freeze and go on answering 200. The list's own time shows that, and so the poll's time is never used.

## What nobody has looked at

`--whole` was a person's word that a file is complete, and it waived every check of size. Given once for years of polls, it would let a server that returns three rows of 300 reopen 297 roads. In a watch it therefore only vouches for the file's end.

ArcGIS pages by offset. If a row is deleted between two pages, another slides out of sight, and would read as a reopening. `TestNoRowIsMissedBetweenTwoPages` deletes one after each call in turn. The layer's date of editing must be the same afterwards, or else a second reading must be.

## CAP

| A thing is | Why not, or why |
| --- | --- |
| A chain of updates | An update need name only the one before it, as MetService's do. Loaded in the order 4, 1, 3, 2, the chain's root is not known until the end, so its id would depend on the order. |
| A row of a snapshot, through the importer | A file is often one message, and no list. With `missing = "unchanged"`, an older and more cautious row replaces a newer, which revives a superseded warning. |
| **A message, whose status has editions** | Chosen. The rule orders editions by their names, so no loader needs to know what another has loaded. |

The price is that each update ends one hazard and begins another, which a webhook tells as two lines.

The first draft dated the edition "expired" by the alert's end. A loader that had missed the update would then outrank another's "superseded". It now takes its warning's own edition, with a correction's number.
An ending is a word that the treaty does not list, so it is never clear. A withdrawal would have done as well, but would not have said why.
