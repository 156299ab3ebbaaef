# Long outlines beside many areas stopped the queue

**What.** With 3,000 districts, twenty disputed flood outlines of 40,000 points kept the queue from answering in 70 s.

**Found by** a model that tested the released program.

**Cause.** Each outline was walked whole, twice, for every area in its box.

**Fix.** A line or polygon is indexed once, when it first meets an area. The one of the two that has fewer edges is then walked through the index of the other. One such outline took 6.8 s before, and takes 8 ms.

**Test.** `TestALongOutlineIsNotWalkedForEachArea`. `TestShapesTouchTheAreasThatTestingEveryPairOfEdgesWould` checks the answers.

**Cost.** A short line whose own point is outside a nearby area now allocates a small index. That was not measured.
