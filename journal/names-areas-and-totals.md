# Names, areas and totals

**Problem.** A search for "Anacostia" found none of 13 bridges of that name. Adding up free beds by hand gave 2,936, of which 2,287 were in open shelters. The aim was 300 ms for a search or a page of the queue
and 2 s for totals, on 2 million things, at no cost to the merge.

**Choice.** Everything is a scan of the verdicts. Nothing is stored with a thing, so a merge has nothing to keep up, and a new boundary needs no rebuild.

| Option | Verdict |
| --- | --- |
| A name and an area in each verdict's row | Work in every merge, and a new boundary would judge everything again. Not built. |
| Folded names in memory | About 70 MB, by arithmetic, against a page cache of 96. Not built. |
| A trigram filter for each page, made on first search | About 5 MB, and it should skip most pages for a rare word. It does nothing for a common one, which must still be counted. Not built; try it next. |
| Boundaries sent with each request | Up to 16 MB for each store asked. Digests are sent, and each store fetches a boundary once. |

**The floor of a scan.** On one core, with 6 million facts in memory, the contested list takes 343 ms, the queue with its counts 449, a search 513, a search that finds a third 1,017, and totals 1,088.
That is 60 to 180 ns a fact, and the profile has most of it in decoding rows and checking pages. Only an index or more cores can take much off.

## What each change gained

On the merged storm at a tenth of its size (400,000 facts, 31,000 queued), with six stores on three shared cores. Medians of one run each, in ms; the slowest calls were 120 to 320 ms both before and after.

| Change | Read | Before | After |
| --- | --- | --- | --- |
| Each replica scans a third | Queue | 47 | 38 |
| | Search | 40 | 30 |
| | Counts by kind | 142 | 75 |
| That, and no second scan to word a warning | A search that finds nothing | 77 | 27 |
| | Situation report | 898 | 468 |

A polygon's edges are sorted into bands of latitude. The guess was 100 to 150 ns a point. Among 72 areas of 8,000 points it took 474 to 539 ns, since a band along a northern or southern boundary holds hundreds of edges.
A raster of 64 by 64 cells now answers for points that are near no edge: 146 to 151 ns (three runs each, `go test ./internal/model/geometry -bench Find`).
At the full size, in one run before and one after, the queue went from 459 to 350 ms, counts by area from 1,118 to 854, and free beds by area only from 2,413 to 2,261. That last has not been profiled.

With one core a store, at the full size, a search and the queue miss 300 ms; [the figures](../internal/server/console/README.md#speed) say by how much. They have not been timed on larger stores.

## What a total leaves out

A contested shelter shows "closed", so asking for open ones by the value shown would count none as contested. A contested fact therefore never leaves its thing out.
With no kind given, every open road was then a shelter with unknown beds. So a sum counts only the kinds of which some thing has the attribute.
