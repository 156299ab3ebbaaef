# A clone ended a closure that only an absent store held

**Found by** a model acting as a tester, on the real program.

**How it showed.** Answers said `unconfirmed`, and a clone's all-clear was saved. The closure came back already ended.

**Cause.** The guard took the word of an unconfirmed majority, and did not ask about losses.

**Fix.** A look that is unconfirmed, or in a partition with an open loss, has failed. A warning is saved, and its sender asks again. Anything else on a graded attribute waits on its device.

**Test.** `TestACloneWhoseOriginalsClosureOnlyAnAbsentStoreHolds`.

**Cost.** Agents' all-clears and readings wait for as long as answers are unconfirmed, as after a power cut from which one store does not return.
