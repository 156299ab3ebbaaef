# An offline retirement reopened an ended loss

**Found by.** A model acting as tester, on real processes.

**How it showed.** Retiring as stolen the store that had ended a loss stopped all default reads.

**Cause.** The end of the loss was voided and not signed again. So was a loss itself, which would have hidden it.

**Fix.** `Reinstate` signs both again.

**Test.** `TestAStolenKeysLossesStayAsTheyWere`.

**Cost.** None.
