# A crew's phone read a home-only list, and a revoked reader a restricted kind

**What.** A crew's token asked for what an import compares against, and got the ids, beds and places of a home-only list of its authority. A revoked reader asked a cut-off store for a stale answer, and got a restricted kind.

**Found by** models, testing real processes.

**Cause.** The importer's routes admitted every role that reports. A store with no lease withheld only what was in the home lane.

**Fix.** Those routes take a source's or an officer's token. A store with no lease withholds restricted kinds too, by today's rules even in an answer about the past.

**Test.** `TestEveryRouteKeepsToWhatItDeclares`.

**Cost.** A crew's token cannot import. With no lease, a feed of changes or an answer about the past is refused if its partitions hold any thing of a restricted kind.

Other stale reads still reach a revoked token. A cut-off store gets the same bytes whether or not the token was revoked meanwhile, so it can refuse that token only by refusing every reader, who need it most then.
