# An answer's points were out of order

**What.** `urgent_as_of` was before `picture_as_of`, or that before `as_of`, by up to a second, just after a partner's new era.

**Found by** the simulation, in three seeds.

**Cause.** Each point is lowered by itself to what several partitions share, and between eras the rounding differs.

**Fix.** They are put in order where they are labelled, in place of a first mend that covered one path.

**Test.** `TestAPointIsShownNoLaterThanItsBoundInTheSameEra`, `TestAnAnswersPointsAreInOrder`, and the simulation's check of the order.

**Cost.** None.
