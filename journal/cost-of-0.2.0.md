# What the fixes of 0.2.0 cost

A model timed `46fe55e` and `e5187c8` in turn, three times each, on an idle machine of 32 AMD EPYC cores:

    entente drill --scale 0.1 --link fibre

| A tenth of the storm | `46fe55e` | `e5187c8` |
| --- | --- | --- |
| Saving it | 62 to 68 s | 160 to 167 s |
| Merging it | 1.8 to 2.0 s | 2.8 to 2.9 s |
| Writes in the merge: median; 99% | 19 to 21 ms; 43 to 64 ms | 28 to 30 ms; 154 to 168 ms |
| Reads in the merge: median; 99% | 7.5 to 8.3 ms; 30 to 45 ms | 18 to 19 ms; 143 to 164 ms |

Every run passed its check. Most of the cost of saving seems to be the [two barriers around an all-clear](bugs/late-all-clear-crosses-without-its-withdrawal.md):
that commit took a hundredth of the storm from 26 s to 51 s, in one run each on a busy host. Four more runs of that pair timed out.

The full storm was merged at `f5b3c58`, once, over three `storm` links: urgent things in 2.5 s, the picture in 12.5 s and the history in 71 s. That was before
those barriers, and before each replica judged an import for itself.

A model then timed the full storm at `e1cad10`, where each replica also unpacks an import for itself. Saving it in hourly batches took 1.9 times as long as at `46fe55e`,
and its merge on fibre 1.7 times (21.5 to 24.0 s), with 2.2 times the processor time. The shares of single fixes in that were not measured.

A model timed the same pair of commands again at `c90b506`, on seed 7301, three times each. Every check passed. A run on fibre with its check took 67 to 69 s against 50 to 52 s,
and its stores 683 to 726 core-seconds against 238 to 249. The merge's own time was not kept.

A model timed it [once more](figures-of-0.2.0.md) at `2815dbe`, with every check passing. The merge took 1.9 times as long in the first pair, and 2.6 and 2.7 times in the next two.
In those two the processors waited 14 and 22 s for the host, against 0.2 s. But a like wait slowed `46fe55e` by only 4%, so the host may not be the whole cause. That was not traced.
