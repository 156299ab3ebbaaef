# A relay could withhold a revocation under a later import point

**What.** A relay passed on the origin's inventory and kept back its documents. The far network showed a revoked source's all-clear, under a point later than the revocation.

**Found by** a model, while mending [the order of points and revocations](import-point-passes-a-revocation.md).

**Cause.** No signature bound an inventory to its origin's revocations.

**Fix.** The inventory lists a hash of each name that its origin has revoked in the open. A store passes over one that names a revocation which it lacks, so the point stands still and shows its age.

| Option, weighed on paper | Outcome |
| --- | --- |
| A new field or signature | `46fe55e` cannot pass it on, and a liar could strip it and pass for that release |
| A count of revocations | A later one can stand in for the one withheld |
| One digest of them all | A reader that has a newer one cannot check it, so a run of revocations would starve the point |
| **A span for each, under the present signature** | Chosen |

**Drives** were [mended later](../hostile-holders-of-keys.md). On a link, the retirement of a stolen key is still not listed.

**Test.** `TestARelayCannotPassOnAPointWithoutItsRevocations`, `TestANameThatIsRevokedInSecretHoldsUpNoRelayedPoint`, `TestARelaysDriveCannotPassOnAPointWithoutItsRevocations`.

**Cost.** After each revocation the whole list of hashes crosses each relayed link again. A member that runs commit `a542a6b`, which says `reads-marks` and knows no notes, has its relayed point stand still after a revocation, until it upgrades.
