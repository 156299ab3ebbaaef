# A store that kept dying starved the merge

**Found by** a model acting as tester, on real processes.

**How it showed.** It died seconds after each start. Its partitions were still not across after ten minutes, with no alarm.

**Cause.** Its peers gave its partitions back whenever it answered, and recalled their own fetches.

**Fix.** They import in place of a store that they have seen restart twice in two minutes.

**Test.** `store` `TestImportsLeaveAStoreThatKeepsRestarting`.

**Cost.** For up to two minutes that store may fetch the same records as they do.
