# An all-clear that was sent again under a newer token ended a closure

**What.** Number 6 said "open" and number 7 "closed". Number 6 came again, under a token from after the closure, and the road was clear.

**Found by** a model, in the rule alone. The Go client and the agent keep each report's own token.

**Cause.** It is provably later, by a token that its device did not hold when it made the report. Its first copy is superseded, so it passes for a device that has restarted its numbering.

**Fix.** In part. A graver report that a lower number replaces stays in sight and holds (step 3.5), as another witness's would. A retry that is later by more than the window still sets it aside.
A store could give it the stamp that is held, but only by reading the fact behind a barrier for every all-clear. That was not built.

**Test.** `verdict` `TestAnAllClearThatIsRetriedUnderANewerTokenEndsNoClosure`, whose second half is expected to fail.

**Cost.** The rule changed, within version 3. A device that really restarts its numbering, and reopens within the window, leaves its fact contested until a later report.
