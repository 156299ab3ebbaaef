# Duties went to a store that could not do them

**What.** A store that answered calls but could make none, or whose disk was full, kept its duties. So relayed import points stood, the copies of a first sharing rule were never made, merges were not listed, and no drain settled. A relay's full store also went on serving watches, with none of the reports that it should have passed on.

**Found by** a model acting as tester, on the real programs.

**Cause.** Four places each chose the first store that answered a ping. A watch asked only whether its store had home's own reports.

**Fix.** `peers.Table.First` makes that choice for all. Each store says whether it is fit, in its answers to pings and to repair. One that is not holds up a map no more than a dead one. A store whose disk takes no writes leaves its watchers to the others.

**Test.** The four tests in `internal/store/duty_test.go`.

**Cost.** A store pings the holder of a duty every few seconds, if they share no partition and the duty is in use. A store that cannot call out still tries to do the duties too, which does no harm.
