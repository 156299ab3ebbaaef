# The withdrawal of a reinstated closure stayed at home

**Found by** a model acting as a tester, on the real program.

**How it showed.** A closure crossed, and was recalled in a cut. Its source withdrew it. The partner showed the road as closed for good, and nothing was queued.

**Cause.** The withdrawal was kept for taking back only home-only claims, and only an all-clear was ever owed a twin of one.

**Fix.** So is a report that is held in both lanes.

**Test.** `TestAWithdrawalFollowsItsReinstatedClosure`.

**Cost.** The partner keeps the closure for up to 40 s after the link returns.
