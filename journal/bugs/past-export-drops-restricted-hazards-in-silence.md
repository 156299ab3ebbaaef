# An export of the past dropped restricted hazards in silence

**What.** An export of a time before a kind was restricted lacked that kind's closures, with no refusal or warning.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Today's rules were applied to the rows, but not to the census that refuses or warns.

**Fix.** The census takes today's rules too.

**Test.** `TestAnExportOfThePastCountsWhatHasBeenRestrictedSince`.

**Cost.** No format changed, and nothing is refused that was answered.
