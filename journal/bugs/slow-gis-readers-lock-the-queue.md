# Slow readers of large pages kept everyone from the queue

**What.** Four readers that each took an 8 MB page at 256 kbit/s got the operator's lists a 429, at a store of 256 MiB.

**Found by** a model acting as a tester, checking the fixes.

**Cause.** [The fix for stalled readers](stalled-map-readers-stop-all-writes.md) asked for room before an answer's size was known, so small ones waited behind large ones.

**Fix.** Room is taken once the answer is made. Those of up to 64 KiB need none, and those of up to 1 MiB have a pool of their own.

**Test.** `TestUnreadAnswersHoldUpOnlyOtherLargeOnes`.

**Cost.** An answer that is refused has been worked out for nothing.
