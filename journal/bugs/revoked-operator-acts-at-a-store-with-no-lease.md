# A revoked operator paused a link, and revoked a crew, at a store with no lease

**What.** An operator's token was revoked while one store was down. That store came up first, and the token asked it to pause the partner, or to revoke a crew. The call got a 503, and yet took effect in the whole network once the stores met. Several reads also gave that token an unlabelled answer.

**Found by** a model, testing real processes.

**Cause.** What a route was had to be guessed from its method, its roles and three lists of strings. Every route that admitted an operator was excused from the lease, though only those that end a loss need that. The store signed and held the document before it looked for a majority. The same guess let a bulk ruling be refused for load after it was saved.

**Fix.** Each route declares who may call it, whether it changes anything, and what it does with no lease. The default refuses. A change checks its lease and token again once its body has arrived and its turn has come.

**Test.** `TestEveryRouteKeepsToWhatItDeclares` calls every route with each role, revoked and not, with and without a lease. A route with no entry fails it.

**Cost.** A store with no majority no longer takes a pause from a token, nor gives a backup or a carried file.
