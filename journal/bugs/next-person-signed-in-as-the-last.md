# After Sign out, the next person at a console was the last one

**Found by** a model, as tester.

**How it showed.** One press of *Sign in* gave a new shift under the name of the officer who had signed out, with no password. Her token also went on working.

**Cause.** The provider keeps its own session with a browser, and nothing told it to ask again. The console only forgot its token.

**Fix.** Every sign-in sends `prompt=login` and `max_age`, and an answer whose `auth_time` is over ten minutes before its `iat` is refused. To ask only after a sign-out would miss a shift that had expired at a shared desk. Signing out publishes a `sign-out` document, which names the person and the token's deadline, and so ends an operator's deputy too. A record in the roster would not do: stores remember which tokens they have found there, and only documents reach every store that has a lease.

**Test.** `TestPeopleSignInThroughARealProvider`, `TestSigningOutEndsTheTokenOfThatSignInAtEveryStore` and `TestWrongExpiredAndReplayedSignInsAreRefused`.

**Cost.** People give their password at every sign-in, also to renew a shift. There is a new route, and a new kind of document, which stays at home. Each sign-out adds one of a few hundred bytes, which is never dropped.
