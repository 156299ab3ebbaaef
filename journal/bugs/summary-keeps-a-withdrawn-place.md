# A summary kept a withdrawn place

**What.** With `picture_as_of` past a withdrawal, a road was still drawn where the withdrawn report had put it.

**Found by** a model acting as a tester, on running networks.

**Cause.** A thing with only withdrawals was not marked as placed, so the importer went on using the older records that it held.

**Fix.** Any sighting, a withdrawal too, makes the summary's list stand in.

**Test.** `TestASummaryTakesBackAPlaceThatIsHeld`.

**Cost.** An empty list for each such thing. Not measured.
