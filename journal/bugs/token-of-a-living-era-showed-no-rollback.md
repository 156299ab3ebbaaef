# A token of a living era showed no rollback

**Found by** a model that tested release 0.3.0 on real processes.

**How it showed.** Three of six stores were rolled back while the era went on. 16 of 40 closed bridges read as open.

**Cause.** Only tokens of other eras were looked into. A store kept one floor for each era, so on rejoining it recalled all that it had missed.

**Fix.** A store recalls only the stretches in which it ran, and every backed token is put to its signer. See [the design](../evidence-of-an-old-disk.md).

**Tests.** `store` `TestADeviceShowsTheRollbackOfAGroup`.

**Cost.** While devices show other stores' tokens, a store makes about three more calls a second, in the background.
