# A source could not close a bridge again

**What.** After its own withdrawal, a source that may not read had to name that. Its closure then weighed no report, and was reopened at once.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** [The fix for late rulings](late-ruling-undoes-its-withdrawal.md) made it send `weighed`, which was taken as all that it had seen.

**Fix.** A list of only the author's own records weighs the less cautious reports, as no list does.

**Test.** `TestRulings`, under "late requests".

**Cost.** None.
