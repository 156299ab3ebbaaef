# Three kinds of older list still opened what a newer one confirmed in a cut

**What.** One side of a cut loaded the newest list, with a shelter closed. The other loaded a correction of an older list, or an older list through a loader that is not credible; or the newest was home-only. The shelter was then settled as open, and not queued. So was one that only the older list had.

**Found by** a model acting as a tester.

**Cause.** The newest list left nothing on the closed shelter. For the other, no overlap covered the older list. A correction kept its list's time, at which the overlap begins. A loader that is not credible signed no spell, and nor did a home-only list.

**Fix.** Warnings are [said again](confirmed-closure-kept-its-age.md). A correction that is loaded apart is named a microsecond later. A loader that is not credible signs a weak spell, which puts its own lists in doubt and no others. A home-only list signs one that stays at home.

**Test.** Three stories of `TestListsThatAreLoadedInACut`, and two beside them in which nothing may be doubted. `TestLoadersThatAreNotCredibleLeaveRoomForThoseThatAre`.

**Cost.** Weak spells may take a thirty-second of the statements' budget. A fact that a home-only list puts in doubt is home-only.
