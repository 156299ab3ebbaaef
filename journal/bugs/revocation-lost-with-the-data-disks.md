# A revocation was lost with the data disks

**What.** A reader was revoked after the last backup, every disk was lost, and the restore let it back in. The next backup could also replace one that had the revocation.

**Found by** a model, by reading.

**Cause.** Only the data directory had it. A backup's extent counted documents, and those that declare and end a loss made up the number.

**Fix.** A store notes revocations in its node's folder, beside its maps. A backup's label counts revoked names by themselves.

**Test.** `TestARevocationOutlastsEveryDiskInAStoresFolder`, `TestABackupThatLacksARevocationIsSeenToLackSomething`.

**Cost.** A read-only folder raises `folder_refuses` at the first revocation. [It is still lost](../keys-and-losses-left-open.md) if every folder is too, and as many new revocations still hide it from a backup.
