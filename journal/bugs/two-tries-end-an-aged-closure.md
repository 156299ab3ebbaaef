# An aged all-clear that came late ended an aged closure

**What.** A witness gave a closure and then an all-clear, each with an age. The all-clear was the older. If it was held back, or a second try of it was saved too, it ended the closure, and nothing was queued.

**Found by** a model that reviewed an exception in a property test. It was shown on the rule alone.

**Cause.** The higher number won if its stamp ended no earlier, and a stamp ends late if its report merely came late.

**Fix.** With no reading, the higher must be provably later, or start where the lower does, which means one token and one age.

**Test.** `verdict` `TestASecondCopyOfAnAgedAllClearEndsNoClosure`, `TestAnAgedAllClearThatWasHeldBackEndsNoAgedClosure`.

**Cost.** Such a device's reopening is contested until a report that is plain, or under a token from after the closure.

Reports with readings were [mended later](held-all-clear-with-a-reading.md), and the exception for one token [was removed](wider-copy-became-an-input.md).
