# The console

## One token for a duty officer

A ruling is an observation, so it needs a source's token, and a source may not read. Three ways out were considered; only
the last was built.

| Option | Why not |
| --- | --- |
| Sign in with two tokens | Two secrets to paste at 3 a.m., and two to revoke. |
| Let any source that may rule also read | A stolen field device of a high level would read the whole picture, and a treaty change would alter who can read. |
| A role, `officer`, that is a source and reads | Chosen. Revoking it also takes the force from its rulings. |

## Numbering rulings

A browser keeps no boot or sequence number. With a new boot for each ruling, a withdrawal made within the width of a stamp
would not be provably later, and would not replace the ruling. So the store numbers a ruling from its author's last on that
fact, in one fixed boot. The same lookup recognises a request that was sent twice.

## JSON tiles, not vector tiles

The store's tiles already reduce any view to at most 2,000 things or 1,024 cells each, and a view needs one to four. The page
reads them as JSON into one GeoJSON source, which it can replace every few seconds and mark as stale without asking again.
Mapbox vector tiles were not tried.

At 2 million things, the tile that holds them all took twice as long as the table's scan (medians of 123 and 61 ms), since it
projected every point. Comparing points with the cells' edges made it no dearer than the table (62 and 73 ms).

## What screenshots showed that tests had not

- Roads and lines of one segment stood at their end vertex, so the sample's things hid each other at junctions. They now
  stand at the segment's middle.
- The ruling dialog counted a dispatcher's repeat as a second backer of a value: the very echo that verdicts leave out.
- A store without a majority cannot confirm the time, so it went on showing its partner as "0 s ago". Ages now vanish there.
- In the sample, a storm that circled once an hour left 253 of 874 facts contested after eleven minutes. It now takes six hours.

Reading the code that picks one fact for each thing showed another: it preferred text to numbers, so an "open" road under
45 cm of water would have been drawn as all clear. A settled hazard now comes first.

Before release 0.3.0, a model looked at each signed-in page at desktop and phone widths, at the field page, and at the report printed to PDF.
On a phone, the last columns of the totals, the report, the treaty and the linked ids lie past the edge. Nothing was changed.

## An alerts test that failed twice

`TestATabFollowsHazardsThroughAMergeAReloadAndADeadStore` once failed 2 of 90 runs, and has since passed 280. Reading the tab's follower, the feed's waiting
and a cursor's move to another replica showed no way to miss an alert. The cause is unknown. A later failure showed that [a reload could end on the sign-in form](bugs/reload-signs-out.md).

## The busiest history

The first version streamed all 1.8 million observations of the busiest fact to the store that was asked, to keep 25. The
replica now picks them. It still decodes and sorts them all, to count each once, and the machine was too loaded to show what
the change saved. So the page never waits for history, and asks for a long one less often.
