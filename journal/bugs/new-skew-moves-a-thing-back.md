# A restart with a wrong clock moved things back to older places

**What.** A network came back from a power cut with its clocks 40 minutes fast. With no new report, both networks drew a shelter at its older place.

**Found by** a model acting as a tester.

**Cause.** A network had one skew, that of its newest era, and it was applied to the locations of all its eras.

**Fix.** Each era has a skew, from its own last crossings, and a label takes that of the era in which it falls. The correction never reorders one network's own labels, on which its summaries rest.

**Test.** `TestALaterErasWrongClockMovesNoThing`, `TestEachEraKeepsItsOwnSkew`.

**Cost.** None known.

**A clock that is set back.** After a clock is set back, two eras share some labels, and the newer era's skew was taken for both. Giving each location its era would not do: a summary keeps only the best of its network's locations, and must do so without the crossings between networks.

A model then gave the repeated stretch the older era's skew. The test passed, and its mirror failed: a location of the new era lost to a partner's that was 40 minutes older. No other choice of skew can help: a kept location has a network and a label, and no era. A label in the repeated stretch stands for two true times, and another network's location between them needs opposite answers for the two. A fix needs the era in the picture's files and in summaries, and an order of a network's own eras that holds before any crossing.

That is [now built](../places.md#a-clock-that-is-set-back), with no era in summaries.
