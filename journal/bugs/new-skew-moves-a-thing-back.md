# A power cut with a wrong clock moves things back to older places

**What.** A network restarted with its clocks 40 minutes fast. With no new report, both networks drew a shelter at its older place.

**Found by** a model acting as a tester.

**Cause.** A network has one skew, from its newest era, and `timeOf` applies it to the sightings of every era. A recent fix caused this: 59e7009.

**Fix.** None, for lack of time.

**Test.** `TestALaterErasWrongClockMovesNoThing`, which is expected to fail.
