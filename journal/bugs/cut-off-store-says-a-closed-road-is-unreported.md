# A cut-off store said that a closed road was unreported

**What.** A closure that was sent as `Road/5` was read back as "nothing has been reported", at a store with no majority and any home-only report.

**Found by** a model acting as a tester, on running networks.

**Cause.** The look for held spellings was withheld as if it showed home-only data, and its failure was taken for "not held".

**Fix.** That look shows nothing, so it is not withheld. If it fails, a 404 becomes that failure.

**Test.** `TestACutOffStoreFindsANameWhereItWasSaved`.

**Cost.** None.
