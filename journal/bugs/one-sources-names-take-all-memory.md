# One source's or partner's names could take all of a store's memory

**What.** Each new boot or witness stays in memory until a restart, even one that only a read or a refused block names. A source had no limit on them, and a partner's was 5 GB whatever the budget.
Past 70% of the budget the store refused everybody's writes.

**Found by** a model reading the code.

**Cause.** Nothing counted whose names they were.

**Fix.** Their bytes are counted by source and by network as they are made. A source whose names take a quarter of the heap gets no new one, and is told to retry. A partner's imports wait at two fifths, with `account_full`.

**Test.** `TestASourcesNamesTakeOnlyTheirShareOfMemory`, `TestAPartnerWaitsOnceItsNamesTakeTheirShareOfMemory`.

**Cost.** With 256 MiB a source has about 110,000 short names, and a partner 180,000. Past that they wait for more `--memory`.

**Since then** [silent names are freed](../freeing-names.md).
