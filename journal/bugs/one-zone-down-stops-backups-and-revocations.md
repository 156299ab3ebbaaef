# One zone down stopped backups, revocations and a partner's rotation

**Found by** a model acting as tester, on real processes.

**How it showed.** Four stores in three zones lost the zone of two. Reads and writes went on, but no backup, drive or revocation could be made, and a partner's new key was refused, so nothing more crossed.

**Cause.** Documents needed a majority of the stores, whatever their zones.

**Fix.** They need [a quorum, which there is whenever every partition has its majority](../leases.md).

**Test.** `store` `TestTheLossOfTheLargestZoneStopsNeitherReadsNorRevocations`.

**Cost.** None.
