# A cut-off store refused shareable lists

**Found by** a model acting as tester, on real processes.

**How it showed.** One home-only report anywhere made a stale list of closed roads and bridges a 503.

**Cause.** The check of a filter's words, and the count before an export, did not say whether they showed anything home-only. So they were taken to.

**Fix.** Both say.

**Test.** `test/doubts` `TestACutOffStoreWithholdsOnlyWhatIsHomeOnly`.

**Cost.** None.
