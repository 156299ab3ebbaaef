# Under the default rule a misspelt value set a hazard aside

**What.** A pump was "down". Another source later said "dwon", or 0, and the fact was settled on that, in no queue.

**Found by** a model acting as a tester.

**Cause.** With no vocabulary every value fits, so nothing was a misfit.

**Fix.** There only a value that the treaty lists sets a credible hazard aside, at home or in a verdict.

**Test.** `verdict` `TestOnlyAListedValueAnswersAHazardWhereAnyValueFits`, and the properties, which now draw such attributes too.

**Cost.** A true state that the treaty lacks, such as "running", leaves another source's hazard contested. Such attributes are searched twice for cold entries.
