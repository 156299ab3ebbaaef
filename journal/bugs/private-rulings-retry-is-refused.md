# The retry of a home-only ruling got a 409

**What.** An officer had a shared "open", and made a timed one at home. The closure that had reopened the first was withdrawn, and a retry of the second was refused although it had been saved.

**Found by** the model that made [the fix that caused it](shared-ruling-passed-for-a-private-one.md).

**Cause.** The saved record could not be told from the home part of the shared ruling.

**Fix.** A ruling that shares nothing says so in what it cites, if its author has a shared one of the same value.

**Test.** `httpapi` `TestRulingsThatHaveAPartAtHome`.

**Cost.** Some 13 bytes in such a ruling. The retry of one that an earlier release saved can still be refused.
