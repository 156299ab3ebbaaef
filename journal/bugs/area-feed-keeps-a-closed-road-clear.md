# An area's feed kept a closed road clear

**What.** A road was closed by a report that placed it outside a follower's area. The follower was sent nothing, and showed it as clear for good. A link or a new boundary did the same.

**Found by** a model, as a tester of release 0.3.0.

**Cause.** A changed row was tested only against its present place.

**Fix.** Each row keeps a trail of the places that it has left, and the cursor keeps a digest of the boundary. A fact that may have left is sent once more, with `outside`. A follower who keeps a copy gets it in the form of a fact that is gone, so that older programs forget it too. Its true state would have gone stale, since no more is sent. A 410 for a new boundary was rejected, because it would stop every console's alerts.

**Test.** `TestFollowersAndWebhooksEndWithWhatAFreshQueryGives` and `TestAFollowerOfAnAreaHearsOnlyOfWhatCrossesItsBoundary`.

**Cost.** Sheets are of version 8, so verdicts are judged again once after the upgrade. A row takes one more byte, or about 35 once its thing has moved. After a failover or a new boundary, a follower may be told to forget facts that it never held. The speed was not measured.
