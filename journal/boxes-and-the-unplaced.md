# A box, and things with no place

**Problem.** Of three closed bridges, one had coordinates. An export of the closures in a box listed that one, with no warning. Lists and the queue did the same.

| Option | Why not |
| --- | --- |
| Warn | A script, or whoever gets the file, never sees it |
| Pass everything with no place, as OGC API Features does | One asset list with no coordinates would fill every box with its names and all-clears |
| Pass only hazards | It drops `restricted`, a 5 t limit, and a word that the treaty cannot read |

**Chosen.** A fact with no place passes unless it is known to be harmless: an all-clear, a number short of its hazard, or a description, in no queue. Leaving those out can only take `clear` away.
The queue passes all, since a twin can queue a fact that looks harmless. Map layers cannot draw such a thing, so their first page warns, for one more scan.

**Missed at first.** With unplaced closures in every answer, a box with its longitude and latitude swapped was no longer empty, and lost its warning. That now looks only at placed things.
And a tile is a box too, so for a while unplaced hazards were drawn at 0, 0. Only the console's tests saw it.

Webhooks and the change feed have no filter by place, and the importer's check for stray points drops no row.
