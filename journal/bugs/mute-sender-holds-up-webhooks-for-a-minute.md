# A mute sender held up webhooks for a minute

**What.** A store that answered calls but could make none kept its turn to send for a minute.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** The next store gave it the time that is meant for a receiver that is down.

**Fix.** A store that says that it reaches no majority, or that its disk takes no writes, is passed over at once.

**Test.** `TestAnotherStoreTakesOverFromOneThatCannotCallItsPeers`.

**Cost.** No format changed, and nothing is refused that was answered.
