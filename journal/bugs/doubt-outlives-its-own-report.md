# A summary's doubt outlives its own report

**What.** An origin retires a store's key as stolen in mid-merge, or restricts a kind and lifts the rule. Its closures then arrive, and the same crew reopens the roads. They stay contested closed: 9 of 40 after the theft, and all 40 after the rule.

**Found by** a model acting as a tester, on running networks.

**Cause.** A summary that ends without its records leaves doubts from the source `summary:ORIGIN`. That is another witness than the crew, so the crew's next word does not end them.

**Fix.** None yet. The doubt must name its entry's witness and stamp, so that the rule can end it by a provably later report. Without the doubts, hazards are lost, which is worse. A ruling ends one.

**Test.** `TestASummarysDoubtEndsOnceItsReportHasComeAndBeenReplaced` is expected to fail.
