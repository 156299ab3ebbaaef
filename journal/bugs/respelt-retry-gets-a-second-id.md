# A retry in another JSON spelling gets a second id, if 0.1.0 saved the first try

**What.** 0.1.0 saved a location as `[10.50,60.0]`. After the upgrade, a retry with `[10.5,60]` is saved beside it. A retry in the first spelling keeps its id.

**Found by** a model that checked the list of known bugs against the tests. [The design](../spelling.md#retries) had noted it, but it had no test and was not among the known issues.

**Cause.** An id covers the stored bytes, and the store looks only for the spelling that the retry has.

**Open.** No fix was tried.

**Test.** `store` `TestARetryOfAReportThatWasSavedAsSpeltKeepsItsID` shows it.
