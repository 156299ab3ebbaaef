# Two replicas' pictures differed after a rebuild

**What.** In the simulation's seeds 25 and 27, two replicas of one partition had other verdicts on the same records and policy. Both raised `picture_wrong`, the second after the first had rebuilt.

**Found by** seeds 1 to 40, on a build made at about `26465cd5`, while cold claims were being built. Its tree may have changed during the build.

**Cause.** Not known. Neither seed failed again. Nor did 100 seeds in which each stored verdict was also compared with one judged from all claims in reverse order.

**Still open.** A build of mixed sources would explain it, and so would state that one judgement leaves to the next. Neither has been shown.
