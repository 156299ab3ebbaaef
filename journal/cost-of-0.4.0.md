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
No fix was timed alone.

**The full storm.** A model then timed `d0eb733d`, which has every change to the stores, in turn with `cfa23309`. [Performance](figures-of-0.4.0.md#release-040) has the figures, and every check passed.
In the two pairs that the host did not disturb, no cost shows in the merge's time or processor time. The 99th percentile of writes was 6 and 21 ms higher, which two runs cannot tell from noise. Saving ran once each, so its gain is not shown either.
Of 500 sampled things, both builds queued 12.6% of status facts and 2.4% of numeric ones, settled 2.8% wrongly, and gave 0.20% false all-clears.

The linked storm was timed without `cfa23309`, since two snapshots of it filled the machine's disk. Its one undisturbed run took 79 s, where `cfa1b61e` once took 81.5 s.
Loading a list of 2,000 rows took about 15% longer than with `cfa23309`, in 15 loads each on a busy machine.

**Availability.** Each bug's file has its own cost. These are the largest:

- With one store of three dead, restarting another takes every `clear` away until the dead one returns or is replaced.
- A former machine, or a partner's copy under a stolen key, that has reports which the network lacks takes every `clear` away until they are taken in or the loss is accepted.
- A store with no lease sends partners nothing, and gives no backup.
- A site that is rebuilt on empty disks serves nothing until it is told whether it takes over or rehearses.

[The changelog](../CHANGELOG.md) lists the formats.
