# Stores disagreed on a doubt once its answer had lapsed

**What.** With the same reports and policy, one store queued 40 bridges that five others gave as clear.

**Found by** a model, as a tester, in a record of weeks of load at `ef412895`.

**Cause.** A doubt was ended by its witness's next report, even if that had lapsed. Some stores had dropped it.

**Fix.** A lapsed report ends no doubt. Keeping that report would depend on the order of arrival, since the doubt may come after it has been dropped. Letting the doubt lapse would forget one that nobody had answered.

**Test.** The long stories now have doubts, so `TestDroppingLapsedClaimsAsTheyComeChangesNothing` shows it.

**Cost.** An answered doubt can return to the queue after five weeks, if no credible source has reported since.
