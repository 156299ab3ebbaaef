# A status gave a joint digest of half a link

**What.** A network's first link was saved during a status. One id's partition was counted before it and the other's after it, and the status still gave a `joint_digest`. No set of records has that digest, so two networks could seem to disagree.

**Found by** a model that reviewed the code. It was then shown on five simulated stores.

**Cause.** A status asks whether anything has moved only if some things are grouped. It went by what its own store had met, and another store had counted the link.

**Fix.** Each count says whether its partition may have groups. The store's own note of that is gone.

**Test.** `TestAStatusThatMeetsTheFirstLinkHasNoJointDigest`.

**Cost.** The reply to a status has one more field.
