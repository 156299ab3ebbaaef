# An export cleared a road whose linked id had been rolled back

**What.** An export began with a confirmed majority. The partition of a linked id then lost one replica, and another came back on an old disk. Later pages showed a closed road as clear, and were not marked unconfirmed.

**Found by** a model that reviewed the code. It was then shown on five simulated stores.

**Cause.** A round fetches other partitions' claims, twins and rows, and dropped the mark with which those came. A list makes up for that by asking every partition first, but an export does so only before its first page. A suspected loss in one of the store's own other partitions was missed in the same way.

**Fix.** A courier notes each source whose last reply was unconfirmed, and so does the table of twins. Every round asks those again, and while any remains, all its readers are unconfirmed. The mark lies with the copies and not with the round, since another reader's round may have fetched them.

**Test.** `TestAnExportIsUnconfirmedOnceALinkedIDsPartitionIs`. As first written it rolled a disk back, and the old code exported all eight closed roads as clear. But in about one run of ten the partition then gave no answer at all, so it now only restarts that store.

**Cost.** While one partition is unconfirmed, every later page of an export at a store that has copies from it is unconfirmed too, as a new export would be.
