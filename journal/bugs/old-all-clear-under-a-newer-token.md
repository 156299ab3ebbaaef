# An all-clear that was sent again under a newer token ended a closure

**What.** Number 6 said "open" and number 7 "closed". Number 6 came again, under a token from after the closure, and the road was clear.

**Found by** a model, in the rule alone, and then by a model acting as a tester. The Go client and the agent keep each report's own token.

**Cause.** It is provably later, by a token that its device did not hold when it made the report. Its first copy is superseded, so it passes for a device that has restarted its numbering.

**Fix.** A store looks for the first copy, and gives the retry its stamp, if the batch has nothing that would show a report to be older than its token. A warning with no reading is still taken to be said anew.
For copies that are already stored, a graver report that a lower number replaces stays in sight and holds (step 3.5), until the window has passed.

**Test.** `api` `TestARetryUnderANewerTokenEndsNoClosure`; `verdict` `TestAnAllClearThatIsRetriedUnderANewerTokenEndsNoClosure`.

**Cost.** A report with a token waits for one more barrier if it has no `observed_at`, or its batch has neither `time_token_at` nor `sent_at`. That was not timed.
The rule changed, within version 3. A device that really restarts its numbering, and reopens within the window, leaves its fact contested until a later report.
