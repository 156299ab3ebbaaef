# An all-clear that named nothing was saved against a summary

**What.** With the link down and a closure known only from a summary, "open" with neither `seen` nor `weighed` got a 200, where it gets a 409 on records.

**Found by** a model acting as a tester, on running networks.

**Cause.** A summary's entries have no ids, so they were dropped before the check, and not only from the names.

**Fix.** They stay for every check, and are left out only when the ruling names its inputs.

**Test.** `TestAnAllClearMustHaveSeenASummarysClosure`.

**Cost.** None.
