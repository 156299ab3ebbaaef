# Two stores held the same, and their pictures differed

**What.** `entente drill --faults --workload field --scale 0.005 --step 1h --seed 9607` failed at `6a6d05f`, on a loaded machine. Two stores of one network had equal holdings and policy, and differed in their picture digest, count of facts or count of queued facts.
They still did at a second check. The odd store had restarted with damaged documents, and then with damaged files, in the last seconds of the faults.

**Found by** a model, in the last runs before the release. Ten other seeds passed on that build, and so did two more runs of this one.

**Cause.** Unknown. The drill deleted its folder, and did not say which of the three differed. It now does.

**Still open,** with no test. Run the drill with `--dir`, so that a failure can be examined. Two models read the code, and confirmed none of these suspects: a summary that still stands at one store, the count of twins after a restart, a verdict that is kept across a change of policy, pruned tellings, and frozen claims.
