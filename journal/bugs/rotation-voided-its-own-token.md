# `entente rotate` reported failure after it had worked

**What.** The command ended with 401, although the rotation had been published.

**How it was found.** The first run of `TestDeploymentGuide`.

**Cause.** The client may send a call to more than one store. The rotation is sent with a token of the old root, and voids
that token, so a store that had already been pushed the rotation refused the second copy of the call.

**Fix.** Each call tries the former roots' tokens and then the new root's. Publishing also waits up to 250 ms after the
majority for the remaining nodes, so that the operator's next call finds the change on whichever store it reaches.

**It came back**, once, when the same test ran on a busy machine. Both tokens were refused. By reading, the old one had met a store
that had the rotation, and the new one a store that did not yet. The tokens now go round ten times; each store accepts one of them.
