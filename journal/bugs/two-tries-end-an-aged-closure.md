# A second copy of an aged all-clear ends an aged closure

**What.** A witness gives a closure and then an all-clear, each with an age. The all-clear may be the older, so the closure holds. A second copy of the all-clear, with a later latest, ends it, and nothing is queued.

**Found by** a model that reviewed an exception in a property test. It is shown on the rule alone, and was not tried on running programs.

**Cause.** Step 1 compares the latest of any copy. A store gives a retry the stamp that it holds, but each of two overlapping tries can be stamped before the other is saved.

**Fix.** None was tried. Step 1 runs as records arrive, so the closure may be gone before the narrower copy comes. The later try alone would end it too, which the rule states as a limit.

**Test.** `verdict` `TestASecondCopyOfAnAgedAllClearEndsNoClosure`, which is expected to fail.
