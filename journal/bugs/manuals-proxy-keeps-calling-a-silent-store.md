# The manual's proxy waited for a silent store

**What.** With one store paused, half of all reads got no answer.

**Found by** a model that tested release 0.3.0.

**Cause.** The configuration had no timeouts, and the console gave up before nginx did.

**Fix.** The handshake gets two seconds, and a read of one thing ten. Slow calls get ten minutes, where nginx had cut them off after one.

**Test.** `TestTheManualsProxyFindsAStoreThatAnswers`.

**Cost.** A read of one thing that takes over ten seconds at each store fails behind the proxy.
