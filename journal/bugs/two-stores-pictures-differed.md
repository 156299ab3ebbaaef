# Two stores held the same, and their pictures differed

**What.** `entente drill --faults --workload field --scale 0.005 --step 1h --seed 9607` failed at `6a6d05f`, on a loaded machine. Two stores of one network had equal holdings and policy, and differed in their picture digest, count of facts or count of queued facts.
They still did at a second check. The odd store had restarted with damaged documents, and then with damaged files, in the last seconds of the faults.

**Found by** a model, in the last runs before the release. Ten other seeds passed on that build, and so did two more runs of this one.

**Cause.** Unknown. The drill deleted its folder, and did not say which of the three differed. It now does.

**Still open,** with no test. Run the drill with `--dir`, so that a failure can be examined. Two models read the code, and confirmed none of these suspects: a summary that still stands at one store, the count of twins after a restart, a verdict that is kept across a change of policy, pruned tellings, and frozen claims.

**An attempt to reproduce it** was made for 0.5.0, on a machine with three times as many busy threads as cores. Each run was `entente drill --faults --workload field --linked 1 --step 1h`, with `--dir`.

| Seeds | Further flags | Pictures |
| --- | --- | --- |
| 81101 | `--scale 0.005` | Equal at every store, after 170 steps of the clocks, 3 damaged files of documents and 4 of data. The run found [another bug](retry-after-lost-time-ended-later.md). |
| 81102 to 81107 | `--scale 0.0005 --sample 200 --fault-time 20s` | Equal, and every promise held. |

So it did not come again. [A later bug](killed-store-kept-a-revoked-all-clear.md) has the same signs, and needs a revocation and then a restart, which that run had. It is mended, but nothing shows that it was this one.
