# A closure that a summary showed was missing at the next store

**What.** A bridge read as closed at one store, by the partner's summary, and a moment later as open at another. The second answer's `picture_as_of` was
honest, but a client that had sent `Entente-Seen` was promised better, and a webhook's sender would have taken the case for resolved.

**Found by** restarting a store with damaged `summary1-*` files and listing its facts at once: 2,681 of 3,969. Two tests then showed it with no damage, at a store
that had been cut off and at one that had been down.

**Cause.** Both guards against going back knew only of records. `Entente-Seen` compared import points, which stand still behind a summary. A store that
started was ready once it had its peers' records, and copied their pieces a second later.

**Fix.** The read is passed on if a replica has reached the picture points that the client saw, and this one has not. A partition that is not ready copies
pieces in the round that makes it so. That is one attempt, so a full disk does not keep it from answering.
