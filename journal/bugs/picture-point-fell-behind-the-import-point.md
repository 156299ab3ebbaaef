# A picture point was shown before its import point

**Found by** the simulation.

**How it showed.** One answer had `picture_as_of` 3 s before `as_of`. Both were true.

**Cause.** The origin began a new era during the read, and the point that held throughout was worked out across a loose crossing.

**Fix.** The import point of that answer is lowered to it.

**Test.** Seed 7 of the simulation showed it once, and does not replay. `TestNoPointIsLabelledAheadOfTheNext` labels the three points in every order, and fails without the fix.

**Cost.** None.
