# Two kinds of older list still open what a newer one confirmed in a cut

**What.** One side of a cut loaded the newest list, with a shelter closed. The other loaded a correction of an older list, or an older list through a loader that is not credible. The shelter was then settled as open, and not queued.

**Found by** a model acting as a tester.

**Cause.** A correction keeps its list's time, at which the other side's spell begins, and `hides` needs the spell to begin earlier. A loader that is not credible signs no spell, and an overlap needs one. These are gaps in a recent fix, 3a3f60a, which did not cause them.

**Fix.** None, for lack of time.

**Test.** Two stories of `TestListsThatAreLoadedInACut`, which are expected to fail.
