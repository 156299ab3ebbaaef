# Save stayed disabled after a 503

**What.** The officer could not try again.

**Found by** a model acting as a tester, in Chromium.

**Cause.** Save needs a trial, which failed too and was not asked again, or was refused because the first try had been saved.

**Fix.** A trial is asked again, and the same request may be sent again without one.

**Test.** `TestARulingWeighsOnlyWhatWasShown`.

**Cost.** None.
