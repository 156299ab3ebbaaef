# A proxy's Retry-After put the agent to sleep

**What.** Closures waited for an hour after the store was back.

**Found by** a model acting as a tester, on running programs.

**Cause.** One address's wait was obeyed for all.

**Fix.** A proxy's wait holds only for its address, and none is over 30 s.

**Test.** `TestAProxysRetryAfterDoesNotKeepADeviceFromItsOtherStores`.

**Cost.** A closed proxy is called more often.
