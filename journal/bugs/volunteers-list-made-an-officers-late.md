# A volunteer's list made an officer's late

**What.** The feed had a depth, for which a volunteer is credible. Its stale copy made the officer's list late for every attribute, and a closure was dropped.

**Found by** a model acting as a tester.

**Cause.** Credibility was judged for each fact, and lateness for the whole list.

**Fix.** A junior's list dates the feed only if its loader is of the treaty's own credible class.

**Test.** In `TestNoMishapDropsAClosure`, "a volunteer who is credible for depths holds no officer's list back".
