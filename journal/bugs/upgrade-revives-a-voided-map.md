# An upgrade revived a map that a rotation had voided

**Found by.** A model acting as tester, on real processes.

**How it showed.** After the upgrade one store started from its folder on an empty disk. A map that had been void was settled again, with stores that were gone, and half of the partitions took no writes.

**Cause.** Maps had been made to outlast any rotation, which changed the meaning of rotations that were already stored.

**Fix.** A rotation now says that it spares maps, and one that does not voids them as it did. The nodes' credentials cannot tell the two cases apart, as they are void in both.

**Test.** `TestAMapThatAnEarlierReleasesRotationVoidedStaysVoid`.

**Cost.** A new field, which earlier releases pass over. A rotation by an earlier command from a folder that is behind still voids a map if an empty store lets it in.
