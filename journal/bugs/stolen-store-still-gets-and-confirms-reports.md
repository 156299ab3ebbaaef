# A store that was retired as stolen still got reports, and confirmed them

**What.** After `node retire --stolen`, the machine went on receiving new reports, home-only ones too, and its receipts made a majority.

**Found by** a model, running the runbook while the stolen machine stayed up.

**Cause.** Only the end that was called asked again whether its peer was admitted, and only as a call began. The caller asked at the handshake, and kept its trunks and pooled connections. A stream that was already open to a retired caller went on too.

**Fix.** Every connection inside a network asks before each write and after each read, below TLS, and hangs up on a key that is no longer admitted. So no transport above it has to remember.

**Test.** `TestARetiredStoreIsNeitherCalledNorBelievedOnAConnectionThatItHad` and `TestAStreamEndsWhenItsCallerIsRetired`.

**Cost.** One look-up of the key for each read and write of a socket. It was not measured.
