# A new era makes every fact overdue for a moment

**What.** For up to a second at each `node replace`, default reads called every fresh fact overdue. Under load, a follower of overdue facts was sent 147 false alerts.

**Found by** a model acting as a tester, on the real programs.

**Cause.** By reading, `picture/age.go` pairs a time in the new era with an order that lacks the crossing from the old one, so every due time may have passed.

**Fix.** Not mended, and no attempt was built. Going on counting in the former era until the crossing is known would do it, but nobody steers that era's clocks, and an error there would give a false all-clear.

**Test.** `test/open/replacing-a-store-makes-everything-overdue.py`, expected to fail. It rests on a race, and tries ten replacements.

**Cost.** None.
