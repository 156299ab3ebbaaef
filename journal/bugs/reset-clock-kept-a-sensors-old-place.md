# A sensor whose clock was reset kept its old place

**What.** A sensor's dates fell back to 2000, and its later places were ignored for good, so a hazard was drawn where it had been.

**Found by** a model that read the code.

**Cause.** A boot's dated places are ordered by their dates.

**Fix.** Not mended. A place whose date was over a year before its stamp's end was made to count from its arrival. A tester then showed that a truly dated place of 400 days ago moved today's hazard, which takes no fault, so that was undone.

**Test.** `run` `TestASensorWhoseClockWasResetStillMovesItsThing`, expected to fail.

**Cost.** None. A clock that is set back [looks like a backlog](../what-a-device-does-not-say.md).
