# Large reports make a merge on a thin link

**What.** Twenty values of 50 KB every ten seconds, on a link that was never cut, were listed as a merge.

**Found by** a model acting as a tester, on the real programs.

**Cause.** Probably that a bulletin's time in transit counts as a hold-up. It came with the fix for short cuts, which is kept because those lifted closures in no merge.

**Fix.** Not mended yet.

**Test.** `test/open/large-reports-make-a-merge-on-a-thin-link.py`, expected to fail.

**Cost.** None.
