# A site with slow clocks took the newest list for a wrongly dated one

**What.** Its stores and loader were 40 minutes behind. It loaded an older edition, which was named as a correction of the newest and opened a closure in both networks.

**Found by** a model acting as a tester.

**Cause.** A list whose time was still to come by both clocks counted as the older.

**Fix.** Another loader's list that is up to two hours ahead is neither older nor newer.

**Test.** In `TestNoMishapDropsAClosure`, "a list that is dated ahead of the clocks here may be the newest".

**Cost.** A colleague's list with a time that is up to two hours fast holds back openings until then.
