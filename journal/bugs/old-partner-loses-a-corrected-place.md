# An old partner loses a corrected closure's place

**What.** Offline, a device gave a dated report, withdrew it, and closed the thing at another place. A partner on `46fe55e` had the closure with no place, once the history came.

**Found by** a model acting as a tester, on running programs.

**Cause.** That release reads no note, so the agent's own withdrawal, which comes last, takes every place of its source.

**Still open** until the partner upgrades. No fix was tried: without that withdrawal the dated report would stand.

**Test.** The known issue `old-partner-loses-a-corrected-place` shows the order of the stamps. It runs no old release.
