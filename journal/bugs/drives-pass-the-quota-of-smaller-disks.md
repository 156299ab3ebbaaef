# Drives passed the quota of the smaller disks

**What.** A partner's account was full at two stores of three. Its drives still loaded, filled those disks, and stopped home's writes.

**Found by** a model that tested the operator's tools.

**Cause.** A drive was checked against the loading store's own account. Only the link heeded the other stores' word that they were full.

**Fix.** Both use the same check.

**Test.** `TestADriveKeepsToTheQuotaOfTheSmallerDisks`.

**Cost.** As on a link, a drive also waits while a store is short of memory.
