# The plain feed gives no before

**What.** The reference said that any fact whose hazard began or ended has `before`. A follower without `on` never got it.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** Two promises on one page contradicted each other. The other says that a follower who keeps the last version of each fact holds what a fresh query gives, and no query gives `before`. The field's own description said "only in an alert".

**Tried.** Giving `before` to every follower. Nine tests and the audit then had to leave it out of their comparisons, two outside cases failed, and an outside checker of recorded calls failed about 1,100 times a run. Giving it only where the fact had another value passed the two cases, but not the checker, and left new hazards untold.

**Why no feed keeps both.** Take a closure that begins after the cursor. When `more` is false, the last row sent for it must have `before` by one promise, and must not by the other. A model that had not written the change tried to refute this. It found only that a feed could send the row twice, first with `before` and then bare, which gives a follower who keeps the last row nothing.

**Fix.** The released behaviour stands, since programs rely on it and none can have relied on the other. The reference now says that `before` comes with `on`. This narrows what the page promised. The tests compare whole rows again.

**Test.** `TestAnAlertSaysWhatAHazardWasBefore` and `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives`.

**Cost.** A program that wants both a copy and alerts keeps two cursors, or compares each row with the one that it replaces.
