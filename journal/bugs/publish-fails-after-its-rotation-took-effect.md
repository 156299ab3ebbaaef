# `publish` failed after its rotation had taken effect

**Found by.** A model that tried release 0.1.0; it repeated 4 times in 4 on real processes.

**How it showed.** After `rotate --offline`, `publish` answered 401, and the stores had the rotation.

**Cause.** A store hangs up on a token that has ended. The rotation ended the publisher's, so the client sent the call again, and that was refused.

**Fix.** A connection is not cut for the token with which it is publishing. A file of over 2 MiB goes in parts, and the later ones still need the new
token.

**Test.** `TestPublishingARotationSucceedsThoughItEndsTheCallersToken`.

**Cost.** None.
