# A follower kept `from_summary` after the history had come

**What.** A few facts in a follower's copy said for good that they rested on a summary.

**Found by** a model acting as a tester, with a fuzzer of merges.

**Cause.** The mark was no part of a fact's news, so where the verdict and inputs stayed the same, nothing was sent.

**Fix.** It is.

**Test.** `TestNoFollowerKeepsTheMarkOfASummaryThatHasEnded`.

**Cost.** Those facts are sent once more.
