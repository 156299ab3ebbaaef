# The map cleared a road whose twin might be flooded

**What.** `road/A7` was clear in lists of things, tiles and `/ogc`, while `road/a7` had a depth of "very deep", or a contested one.

**Found by** a model acting as a tester, on running networks.

**Cause.** Twins had a test of danger of their own, narrower than that of a thing's other facts.

**Fix.** Both use `Row.Unsafe`.

**Test.** `TestAThingIsNotClearBesideATwinThatLeavesRoomForDanger`.

**Cost.** None.
