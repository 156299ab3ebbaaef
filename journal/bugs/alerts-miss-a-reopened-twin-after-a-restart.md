# Alerts missed a reopened twin after a restart

**What.** A closed road with an open twin reopened, the follower's store restarted, and the end was never sent.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The store that took over left every grouped id to the mirror, which has no row for a twin that is in no doubt.

**Fix.** It looks in the logs for earlier hazards of every thing that has changed, whether or not it is grouped.

**Test.** `TestAReopenedTwinIsToldAfterARestart`.

**Cost.** No format changed, and nothing is refused that was answered.
