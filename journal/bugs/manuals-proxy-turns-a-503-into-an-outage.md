# The manual's proxy took a 503 for a dead store

**What.** After one refused read, stale reads through the proxy got a 502 for ten seconds.

**Found by** a model that tested release 0.3.0.

**Cause.** By default nginx takes a server out after one failure, and the configuration made a 503 one.

**Fix.** `max_fails=0`. A 503 still sends that call to the next store.

**Test.** `TestTheManualsProxyFindsAStoreThatAnswers`.

**Cost.** A dead store is tried by each call in its turn.
