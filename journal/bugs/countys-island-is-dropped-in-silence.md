# A county's island was dropped in silence

**What.** Converters write a mainland and its islands as rings of one polygon. Every ring outside the first one's box was dropped, so the county's list lacked their closures. A report's location lost parts in the same way.

**Found by** a model that tested the released program.

**Cause.** `cutPolygon` took every later ring for a hole, and dropped one that lay in no part.

**Fix.** Every ring is kept, and a point is inside if an odd number of them enclose it, for areas and for boxes alike. Sorting the rings into valid polygons would give the same answers, but takes time that grows with the square of their number.
An area that was loaded before has lost its rings, and must be loaded again. Reports keep their locations as they were sent, so those are mended.

**Test.** `TestEveryRingOfAPolygonCounts` and `TestAFloodOverAnIslandTouchesItsCounty`.

**Cost.** No format changed, and nothing is refused that was answered. Its speed was not measured.
