# An upgrade brought back an ended pause

**Found by.** A model acting as tester, on real processes.

**How it showed.** A store that had missed a resume under 0.1.0 started first after the upgrade, and the link was paused again. The command of 0.1.0
could not end a pause after the upgrade either, and said that it had.

**Cause.** The store signed a copy of the old pause for relays, and no turn of the first format could end that copy.

**Fix.** A store gathers a majority's documents before it signs a copy, and ends the copy when a later turn comes.

**Test.** `TestALaterTurnEndsTheSharedCopyOfAPause`.

**Cost.** None.
