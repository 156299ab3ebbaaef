# A command could know less than the one before it

**What.** `node list` said that a map was settled, and the `node retire` that followed said that it was not.

**How it was found.** One run in fifteen of `TestDeploymentGuide`, on two cores.

**Cause.** Each command asks one store. The second asked a store that the `settled` document had not yet reached.

**Fix.** Every command saves what it fetched in the network's folder, even one that only reads.
