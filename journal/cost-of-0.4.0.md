# What the fixes of 0.4.0 cost

**The merge.** A model timed `b42b4d4f` in turn with `cfa23309`, at a fifth of the reference storm, on 32 AMD EPYC cores of a shared host. Every check passed.

    entente drill --scale 0.2 --seed 73519 --step 2h --sample 500 --dir D --link open --writes 5 --reads 1 --json
    entente drill --scale 0.2 --seed 73519 --step 2h --sample 500 --dir D --again --link fibre --writes 5000 --reads 1000 --json

| | `cfa23309` | `b42b4d4f` |
| --- | --- | --- |
| Merge, s | 6.15, 5.47, 5.11 | 5.63, 5.93, 5.07 |
| The stores' core-seconds | 135, 122, 116 | 129, 135, 116 |
| Writes, 99th percentile, ms | 164, 67, 90 | 96, 104, 143 |
| Reads, 99th percentile, ms | 97, 53, 61 | 73, 93, 96 |
| Saving, once, s | 28.7 | 28.5 |

The host disturbed the first run. Three runs cannot rule out a cost of several percent, or say whether the later runs' slower calls are real.
No fix was timed alone, and neither the full storm nor a linked one was timed.

**Availability.** Each bug's file has its own cost. These are the largest:

- With one store of three dead, restarting another takes every `clear` away until the dead one returns or is replaced.
- A store with no lease sends partners nothing, and gives no backup.
- A site that is rebuilt on empty disks serves nothing until it is told whether it takes over or rehearses.

[The changelog](../CHANGELOG.md) lists the formats.
