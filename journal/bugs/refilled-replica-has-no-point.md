# A refilled replica had no import point

**What.** A replica that was refilled while only some partitions had come to a partner's unrelated era gave a null import point.

**Found by** a model that was working on import points.

**Cause.** Repair carried each partition's point, but not the one at which it had left the era before.

**Fix.** Repair carries both. A replica takes the earlier one if it has none, and holds all that the peer offered.

**Test.** `TestARefilledReplicaHasThePointOfTheLastEraWhileTheNextComesIn`.

**Cost.** Once a partner has had a second era, a comparison for repair carries one more point for each partition.
