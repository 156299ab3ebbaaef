# A drained store went on judging tokens

**What.** After `node replace` and `node retire`, the old store was still running. It refused tokens of a later root with 401,
which a client takes as final, and it would have accepted tokens revoked since.

**How it was found.** `TestDeploymentGuide` failed now and then, when the client chose that store's URL.

**Cause.** Nobody sends documents to a store outside the map, and nobody answers a retired one, so its documents were frozen.

**Fix.** A store that no map in use names answers 503, and the client moves to another.
