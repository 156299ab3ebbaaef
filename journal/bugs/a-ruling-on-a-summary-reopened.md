# A ruling on a summary reopened

**What.** With the link down, an officer could not clear a closure that was known only from a partner's summary. The ruling was saved, and the fact stayed closed and queued.

**Found by** a model, which listed it as a known issue.

**Cause.** A ruling names reports by their ids, and an entry has none.

**Fix.** A ruling may name by likeness: a digest of who said what in which era, and a time by which it was said. It takes the 16 bytes of an id, so no format changes. Entries and records are matched alike, by their rounded bounds. The store uses it only for an entry whose grain ended before the picture point, so no later restatement is named. The console sends `seen` for such a fact.

**Test.** `TestARulingOnASummaryHoldsWithTheLinkDown`, and `TestRulingByLikenessGivesTheWholeMerge` on random facts.

**Cost.** One more hash for each live report of a fact that has a ruling. A report that says the same, is no later, and was saved after the summary is named too. [Some entries](../what-a-summary-cannot-know.md) still cannot be named.
