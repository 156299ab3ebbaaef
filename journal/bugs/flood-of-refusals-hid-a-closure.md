# A flood of refusals pushed a refused closure out of the status

**What.** After 10,000 unreadable messages from one camera, the agent's status no longer showed another sensor's closure that it had kept aside.

**Found by** a model that read the docs for their limits.

**Cause.** The oldest refusal went first, whatever it was.

**Fix.** Those go first that most later ones resemble, by topic or by reason.

**Test.** `TestAFloodOfRefusalsPushesOutOnlyItsOwn`.

**Cost.** Up to 11,000 are kept. A flood still pushes out its own oldest, as it must on a finite disk.
