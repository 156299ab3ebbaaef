# One bad sector lost the rest of a backup

**Found by.** A model acting as tester, on real processes.

**How it showed.** With 512 bytes zeroed, a restore brought back 639 of 20,000 reports.

**Cause.** The reader trusted a damaged frame's length, and never found the next.

**Fix.** It looks for the beginning of the next frame from the following byte on.

**Test.** `TestABadSectorCostsOnlyTheEntriesInIt`.

**Cost.** None.
