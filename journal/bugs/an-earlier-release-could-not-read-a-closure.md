# An earlier release could not read a newly empowered author's closure

**What.** After a treaty had given a network power over roads, a partner that still ran `46fe55e` showed a road open, and queued as unreadable, that the network had ruled closed.

**Found by** a model acting as a tester, on real processes.

**Cause.** [The fix for woken rulings](a-new-treaty-woke-an-all-clear.md) had every ruling by such an author state the treaty's version, which takes format 3.

**Fix.** A ruling states it only if it would have no effect without. One that a store has checked needs none after a first grant of power. A withdrawal never does, nor a ruling of hazard that has no ruling of warning to overrule.

**Test.** `TestEmpoweringANetworkOpensNothingUntilItRulesAgain` and `TestAClosureStatesAVersionOnlyToOverruleARulingOfWarning`.

**Cost.** None. The rulings that do need format 3 are still queued as unreadable until the partner upgrades.
