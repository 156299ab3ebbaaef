# Import drops a closure under a summary

**Found by** a model acting as tester, on real processes.

**How it showed.** While a partner's open was shown from a summary, a list that still said closed was unchanged.

**Cause.** The recall read only the logs.

**Fix.** It judges the same claims as the picture, summaries included.

**Test.** `TestAFeedIsRecalledBesideASummary` in `internal/storage/picture`.

**Cost.** Not measured by itself. See [the newest list wins](../newest-list-wins.md).
