# A dropped member's summary stood for good

**What.** A month after a member was lost in mid-merge and dropped, one network had 701 facts and the other 1, with no alarm. No ruling could settle them.

**Found by** a model acting as a tester, on running networks.

**Cause.** A chain ended only when its records came or an import point passed it.

**Fix.** It ends when its origin is a member no longer. `summary_unproven` is raised at once, and the log lists the hazards that it told of. See [the options](../summary-caution.md).

**Test.** `TestTheSummaryOfAMemberThatHasLeftEndsAtOnce`, `TestASummaryEndsWhenItsOriginLeaves`.

**Cost.** What only the summary said leaves the picture, closures too. People must check those and report them again.
