# A store that was cut off published for a former root

**What.** A store was emptied and started from a folder older than a rotation. Through its API, the former root retired an honest store's key. The call failed for want of a majority, but the retirement spread after the cut, and lasted.

**Found by** a model, by reading.

**Cause.** Only a rotation was weighed against a majority's documents before it was held.

**Fix.** So are retirements and treaty documents, and at an emptied store also maps, addresses and credentials.

**Test.** `TestAnEmptiedStoreThatIsCutOffPublishesNothingForAFormerRoot`.

**Cost.** With no majority and no store that has kept its disk, a map is mended `--offline`, through the nodes' folders. A thief who poses as a store [still gets in](../keys-and-losses-left-open.md).
