# The feed's last page ignored its limit

**What.** With 7,000 pairs of twins, a page of 1,000 had 14,000 facts.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** [The fix for missed twins](feed-misses-a-twin-read-at-another-store.md) sent every bucket that was due at once.

**Fix.** It sends buckets until the page is full.

**Test.** `TestTheDoubtsThatAFollowerLacksComeInPages`.

**Cost.** None.
