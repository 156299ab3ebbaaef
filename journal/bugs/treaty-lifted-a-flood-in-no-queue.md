# A treaty lifted a flood in no queue

**What.** A new treaty raised `hazard_at` from 30 to 50, and a road under 40 cm of water became clear.

**Found by** a model, as a tester of real processes at `ef412895`.

**Cause.** The look at earlier treaties was silent if the value shown was a hazard under either treaty. The property of new treaties excused just that.

**Fix.** It is silent only if the fact shows a hazard now. A ruling of such a value is queued too, unless it states a later treaty, as a new one does.

**Test.** `TestAFactThatShowedAHazardIsQueuedOnceANewTreatyTakesItForNone`. `TestANewTreatyOpensNothingInSilence` has lost its excuse.

**Cost.** No document says when a treaty came into force, so a new reading between the two thresholds is queued too.
