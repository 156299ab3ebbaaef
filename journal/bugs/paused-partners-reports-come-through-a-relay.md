# A paused partner's reports came through a relay

**Found by** a model, by reading.

**Cause.** A pause closed the link, and a member with no link is fetched from the others.

**Fix.** A paused network's records are neither asked for nor admitted on any link. The end of the pause opens the watches afresh.

**Test.** `TestAPausedPartnersReportsDoNotComeThroughARelay`.

**Cost.** Its closures wait too. To spare only a link, use `partner cap`.
