# A wrong wall clock stopped every sign-in

**Found by** a model, as tester.

**How it showed.** With a store ten minutes ahead of the provider, or behind it, each sign-in got a 401.

**Cause.** The ID token's `exp` and `nbf` were compared with the store's wall clock.

**Fix.** Its `exp` is compared with its own `iat`. It is fresh, since the store has just fetched it for a code, and its nonce is spent once.

**Test.** `TestTheProvidersClockNeedNotAgreeWithTheStores`.

**Cost.** None. A provider's TLS certificate is still checked by the wall clock.
