# After many edits of sharing rules, none could narrow

**What.** After about 2,000 edits, a network could not take a kind from a partner until a new treaty.

**Found by** a model acting as a tester.

**Cause.** Every edit stopped at three quarters of the budget.

**Fix.** An edit that only narrows may go on to fifteen sixteenths. That is about 500 more, and none can be undone without more room, so every kind that may be restricted can be. Partners on any release take them.

**Test.** `TestANetworkThatCanWidenNoMoreCanStillRestrictEveryKind`.

**Cost.** Widening still needs `budget_scale`. To free replaced edits would make a partner on an earlier release refuse the later ones.
