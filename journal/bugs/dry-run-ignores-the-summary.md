# A dry run ignored the summary

**What.** The dry run of a withdrawal said that a bridge stayed closed. The same request made it open.

**Found by** a model acting as a tester, on running networks.

**Cause.** The trial judged the thing's records alone, without the summary's row.

**Fix.** It judges the picture's own entry with the new records, and no longer reads the history.

**Test.** `TestADryRunWeighsASummary`.

**Cost.** None.
