# A twin's partition stopped a read of a thing whose own was well

**What.** A read of a thing with a twin got a 503 while the twin's partition had no majority.

**Found by** the model that wrote the look for twins, and left as a limit.

**Cause.** The failure to read the twin was the read's.

**Fix.** In part. A hazard needs no twin, so it is answered. A harmless value is still refused, and now while any partition has no majority: see [twins](../twins.md#behind-the-barrier).

**Test.** `TestNoAllClearIsGivenWhileATwinCouldNotBeSeen`.

**Cost.** None.
