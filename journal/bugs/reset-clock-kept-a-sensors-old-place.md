# A sensor whose clock was reset kept its old place

**What.** A sensor's dates fell back to 2000, and its later places were ignored for good, so a hazard was drawn where it had been.

**Found by** a model that read the code.

**Cause.** A boot's dated places are ordered by their dates.

**Fix.** A place whose date is over a year before its stamp's end counts from its arrival.

**Test.** `run` `TestASensorWhoseClockWasResetStillMovesItsThing`.

**Cost.** A clock that is set back by less [cannot be told from a backlog](../what-a-device-does-not-say.md), and still keeps its last place until its dates catch up.
