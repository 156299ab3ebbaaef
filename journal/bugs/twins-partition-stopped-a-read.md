# A twin's partition stopped a read of a thing whose own was well

**What.** A read of a thing with a twin got a 503 while the twin's partition had no majority.

**Found by** the model that wrote the look for twins, and left as a limit.

**Cause.** The failure to read the twin was the read's.

**Fix.** The thing is answered for. A hazard needs no twin, and a harmless value is queued.

**Test.** `TestAnAllClearIsQueuedWhileATwinCouldNotBeSeen`.

**Cost.** None.
