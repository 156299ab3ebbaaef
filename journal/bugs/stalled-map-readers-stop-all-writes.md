# Stalled readers stopped all writes

**What.** Eight unread pages of 11 MiB stopped a store's writes, with no end.

**Found by** a model acting as a tester, on stores with `--memory 256MiB`.

**Cause.** A request gave up its room before its answer was sent, and only streams had a deadline for that.

**Fix.** An answer's bytes are counted until it has been sent, with a share for each caller, and every answer has the deadline.

**Test.** `TestUnreadAnswersHoldUpOnlyOtherLargeOnes`.

**Cost.** A reader that leaves pages unread gets 429 for more large ones.
