# Two replicas' pictures differed after a rebuild

**What.** In the simulation's seeds 25 and 27, two replicas of one partition had other digests on the same records and policy, and raised `picture_wrong`.
One of them had lost some of a fact's frozen inputs from its list, its count and its digest. A frozen claim has no weight, so the value was right.

**Found by** seeds 1 to 40, on a build made at about `26465cd5`. Clean builds of that commit and its parent pass both, so the cause was found by reading, and then shown by a test.
That it is what those two runs met is inferred: both were miniature builds, which audit every second, and in both the digests agreed as soon as the right replica had rebuilt.

**Cause.** A cold map names its layer by the hash of the layer's bytes. Where two layers overlap, each common claim is an input in one and a copy in the other, and the maps say so.
An audit builds the layers again from the logs, without the overlap. If one block covers both, the new layer has the very bytes of an old one. Its map then still applied, and its claims stayed copies of claims that had gone.
The audit itself judges with no maps, so it passed. The next write to the fact did not.

**Fix.** A rebuild voids all of a partition's maps, on disk and in memory. A merge need not: its layer has new bytes, so it has no map, and its claims thaw all that are tied to them.
`TestAnAuditThatEndsAnOverlapLosesNoColdInput` had 51 inputs of 101. The property of cold claims had no overlaps, and audited only at its end. It now has both.

**Wrong guesses.** A build of mixed sources, and state that one judgement leaves to the next. `TestNothingThatAJudgeKeepsReachesTheNextVerdict` fills a judge's scratch space with noise and compares it with a new judge. It found one field that no step set before reading it, and that nothing ever changed.
