# A closure that was saved unchecked was ended by a clone

**Found by** a model acting as a tester, on the real program.

**How it showed.** Two stores paused for 1.4 s. Closures were saved with no look, and a clone's all-clears hid them.

**Cause.** The look gave up before the save did.

**Fix.** Once the warning's note is saved, a majority is back, so the guard looks again. If that fails too, the warning is still saved unchecked.

**Test.** `TestAWarningIsLookedAtAgainOnceAMajorityIsBack`.

**Cost.** A warning whose looks keep failing is saved up to 2 s later.
