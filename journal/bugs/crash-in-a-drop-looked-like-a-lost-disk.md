# A crash while a partition was dropped looked like a lost disk

**Found by** a model, reading the code.

**How it showed.** If a map brought that partition back, one real disk fault made two, and a loss was declared.

**Cause.** A stray is old while it is dropped. That was saved, and the reason was not.

**Fix.** The notes say which partitions are being dropped, and a start finishes with those as the drop would have.

**Test.** `store` `TestACrashInADropIsNoSecondLostDisk`.

**Cost.** None.
