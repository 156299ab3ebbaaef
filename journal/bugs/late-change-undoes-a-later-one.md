# A change that a paused store held undid a later one

**Found by.** A model acting as tester, on real processes.

**How it showed.** A store woke, and linked two ids that had been parted. Removed webhooks came back in the same way.

**Cause.** A change went above whatever its store read when it got round to it.

**Fix.** A change is dated by its arrival in the kernel, or by its sender. One that was held up is refused if it would replace a later one.

**Test.** `webhook` `TestACallThatAPausedStoreHeldBringsBackNoWebhook`; `store` `TestTheLastConfirmedChangeStandsWhateverIsDelayedRetriedOrRestored`.

**Cost.** Each change reads the network's time, and the Go client makes one more call. Of two changes that race on a slow store, the earlier can get a 409.
