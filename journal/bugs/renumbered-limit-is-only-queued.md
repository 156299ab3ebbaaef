# A renumbered device's lower limit was queued, and not shown

**What.** A device said 5 t, then 40 t, restarted its numbering and said 5 t again. The fact stayed settled on 40 t, though queued.

**Found by** a model acting as a tester.

**Cause.** Only warnings held, and only if the device had never sent a token.

**Fix.** A graver report with no reading that came last is flagged `reads-later`, and any value so flagged holds if it restricts the leader.

**Test.** `api` `TestARenumberedRestrictionIsShownAndEndsNoClosure`; `verdict` `testdata/readings.txt`.

**Cost.** Some facts that were settled and queued are contested.
