# An old partner loses a corrected closure's place

**What.** Offline, a device gave a dated report, withdrew it, and closed the thing at another place. A partner on `46fe55e` had the closure with no place, once the history came.

**Found by** a model acting as a tester, on running programs.

**Cause.** That release reads no note, so the agent's own withdrawal, which comes last, takes every place of its source.

**Since then** a partner on that release is refused.
