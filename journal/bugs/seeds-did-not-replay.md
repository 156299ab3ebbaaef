# The simulation's seeds did not replay

**What.** One program, given one seed, told a different story in almost every run. So a failure often passed when it was replayed.

**Found by** a model, which was tracing seed 740398. All the trials below are of that seed.

**Cause.** There are at least two.

| Cause | Evidence |
| --- | --- |
| A context cancels its children in the order of a map that is keyed by their addresses | Under a debugger, two runs had drawn the same random numbers but had different heap addresses. Nine runs nearly all parted within 7 simulated seconds. With the children in order, six runs agreed for at least 13. |
| The collector starts at the limit of 2 GiB | It began at 20.3 simulated seconds, of 86. Four of those six runs agreed until 19.9 or later. |

No system call and no preemption came before the collector did.

**Fix.** The runner's overlay has a context cancel its oldest child first.

**Left.** Two of the six runs parted at 13 and 14 s. Other maps that are keyed by pointers are suspected, but that was not shown. The limit stays, since a range runs a seed on every core.

**Test.** None. Whether two runs differ is itself a matter of chance.

**Cost.** None to the product.
